# filesfix-4: sender cancels delivered file

- **Found by:** the tester of the transfer fixes (a model).
- **Symptom:** A sender reported delivered files as cancelled. Cancelling many active files also
  failed others with `too_many_transfers`.
- **Cause:** The abort's confirmation did not tell of a delivery, and attempts that the sender had
  given up filled the receiver's limit.
- **Fix:** The confirmation carries the delivered digest, and the sender then completes. At the
  limit, the receiver drops its stalest attempt.
- **Test:** `ReceiverStorageTest.RestartedSenderLearnsThatItsCancellationIsTooLate`,
  `SenderStorageTest.CancellingManyActiveFilesFailsNoOther`.
- **Cost:** Without an answer in 3 s the sender cannot know, and reports `cancelled`.
