# A group call raised events after `CallClosed`

- **Found by:** The history tester (a model).
- **Symptom:** `GroupMember` and `TargetBitrate` events followed the close.
- **Cause:** `GroupSession::send_frame` ran due timers, which could close the session, and then continued.
- **Fix:** It returns `kClosed`.
- **Test:** `GroupOutageTest.NoEventFollowsTheCloseInsideSendFrame`.
- **Cost:** None measured.
