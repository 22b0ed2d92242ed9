# A failed call rang after a suspend

- **Found by:** the core tester (a model).
- **Symptom:** A frozen application got `IncomingCallEvent` 15 s after the caller gave up.
- **Cause:** The fix of known-1 limited arrival times to the resume, so every waiting offer looked new.
- **Fix:** An offer's age is its whole wait in the socket.
- **Test:** `CloseReasonTest.FailedCallLeavesNoEventAfterASuspend`.
- **Cost:** None.
