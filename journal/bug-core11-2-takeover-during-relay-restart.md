# core11-2: a relay's restart just after a takeover prolonged the stray ciphertext

- **Found by:** an independent test of the call core, in the lab.
- **Symptom:** The new owner of the listener's address got ciphertext for 418 to 478 ms in 4 of 15 takeovers.
- **Cause:** The restarted relay has no binding, and reports no deliverable link and no unanswered media. `MediaLedger` took that for the
  listener's answer unless the media was 300 ms old, so the next relay's handover was too young.
- **Fix:** None yet.
- **Test:** tests/known_issues/test_takeover_during_relay_restart.py, which is expected to fail.
