# core-2: resubmission at close

- **Found by:** the core tester (a model).
- **Symptom:** Suspended files that were sent again shortly before a close stayed suspended.
- **Cause:** The close stored only new records.
- **Fix:** Every submission goes through the batcher, which a close flushes.
- **Test:** `SenderStorageTest.ShutdownStoresTheResubmissionOfSuspendedFiles`.
- **Cost:** None.
