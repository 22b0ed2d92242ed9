# filesfix-7: cancellation not stored

- **Found by:** the tester of the transfer fixes (a model).
- **Symptom:** A cancellation was reported although its record could not be changed, and the file
  was delivered later.
- **Cause:** Both ends ignored the write's result.
- **Fix:** The write is repeated every 3 s and at close, the event waits for it, and
  `sync_transfers` fails meanwhile.
- **Test:** `CancellationIsReportedOnlyOnceItIsStored` of `SenderStorageTest` and
  `ReceiverStorageTest`.
- **Cost:** None.
