# filesfix-1: confirmation dropped

- **Found by:** the tester of the transfer fixes (a model).
- **Symptom:** A confirmation was discarded while a repeated submission waited for the receiver.
- **Cause:** `confirm` did nothing while the transfer ran, which the fix of operator-24 had made
  last until the receiver answers.
- **Fix:** The record is removed at once. A file's submission still gets its own event.
- **Test:** `SenderStorageTest.ConfirmationCountsWhileALaterSubmissionWaits`,
  `StreamStorageTest.ConfirmationCountsAfterTheStreamIsOpenedAgain`.
- **Cost:** None.
