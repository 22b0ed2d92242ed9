# fix10-4: a queued file did not resume after a second, short absence of its source

- **Found by:** the tester of the transfer fixes (a model).
- **Symptom:** It stayed suspended although the source was readable.
- **Cause:** A failure that no periodic check saw counted as a damaged block, which is retried only once.
- **Fix:** A failed open or inspection allows another retry, as a failed check does.
- **Test:** `RecordLifecycleTest.ResumesAfterASecondAbsenceThatNoCheckSees`.
