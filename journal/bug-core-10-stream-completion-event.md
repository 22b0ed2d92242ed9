# core-10: stream completion event

- **Found by:** the core tester (a model).
- **Symptom:** A delivered stream raised no event if one write of its record failed.
- **Cause:** The event followed only a successful save.
- **Fix:** It follows the attempt, and the save is repeated.
- **Test:** `StreamStorageTest.CompletesAlthoughTheRecordCannotBeSaved`.
- **Cost:** None.
