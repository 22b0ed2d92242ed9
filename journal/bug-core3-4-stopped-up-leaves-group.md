# An `up` that was restarted with SIGTERM did not rejoin its group call

- **Found by:** The third core tester (a model).
- **Symptom:** The owner never invited the device again, although it does after a crash.
- **Cause:** Closing the Endpoint of `up` hung up, which leaves a group for good. A temporary closure also reached the owner
  only as a decline, so its command would have ended once all members had restarted.
- **Fix:** A Daemon that stops disconnects from its groups. The call list states separately whether a call was declined and
  whether the owner should redial.
- **Test:** `test_members_that_are_restarted_with_sigterm_rejoin`, `GroupOutageTest.MemberThatDisconnectsHasNotDeclined`.
- **Cost:** When every member has stopped its `up`, the owner's `call` waits 25 s for one to return.
