# `add_member` for a held member undid its later hang-up

- **Found by:** The second core tester (a model).
- **Symptom:** The member rang again when its link returned.
- **Cause:** The fix of groups-5 raised the invitation's number for every member that was not connected.
- **Fix:** A held member is still in the call, so adding it does nothing, as for a connected one.
- **Test:** `GroupOutageTest.AdditionOfAHeldMemberDoesNotUndoItsHangUp`.
- **Cost:** The owner must see `left` or `disconnected` before it can add a member again.
