# A group call closed with `peer_restarted` without a restart

- **Found by:** The groups tester (a model).
- **Symptom:** The owner's link returned briefly between the expiries of the two holds.
- **Cause:** Every stateless reset counted as a restart.
- **Fix:** Resets and handshakes carry an instance id; see
  [bug-calls-10-false-restart.md](bug-calls-10-false-restart.md). A true restart now ends the group at once.
- **Test:** `GroupOutageTest.ResetFromAnOwnerThatDidNotRestartKeepsTheCall`.
- **Cost:** None measured.
