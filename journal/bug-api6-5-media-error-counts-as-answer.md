# api6-5: `call` succeeded although the callee could not open its media

- **Found by:** a tester of the commands (a model).
- **Symptom:** With an unusable `--record-dir` at the callees, `call --input` exited with 0.
- **Cause:** `up` hung up a two-party call, and stayed in a group for 5 s.
- **Fix:** It declines the call after any media error, also a failed write. `GroupCall::decline_for` expires, so a later
  invitation rings. A member that only connects and declines does not restart the caller's 25 s.
- **Test:** `test_call_is_declined_if_the_callee_cannot_open_its_media`, `test_group_call_fails_if_no_member_can_record`,
  `test_call_fails_if_the_recording_of_the_callee_fails` and `GroupOutageTest.MemberRingsAgainAfterItsDeclineExpires`.
- **Cost:** One more C++ method.
