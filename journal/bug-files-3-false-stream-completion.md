# files-3: false stream completion

- **Found by:** the transfers tester (a model).
- **Symptom:** A sender restored from a backup got a completion for stream bytes that it never sent.
- **Cause:** The receiver's "complete" was accepted without comparing size or hash.
- **Fix:** Both are compared. A difference fails with `source_changed`, and the spool stays until it
  expires.
- **Test:** `StreamStorageTest.RestoredSenderGetsNoCompletionForOtherBytes`,
  `RestoredSenderGetsNoCompletionForAnOpenStream`.
- **Cost:** None.
