# api3-1: cancelling the submission of an edited file completed it

- **Found by:** a tester of the libraries (a model).
- **Symptom:** The sender reported a completion, but the receiver had only the earlier version.
- **Cause:** The receiver's answer to an abort was compared with the record, not with the source.
- **Fix:** It goes through the same comparison as any other delivery. `cancel` does not print "Cancelled" for its failure.
  The comparison also covers a record that `cancel` loads without `up`, and a directory that a file has replaced.
- **Test:** `SenderStorageTest.CancelledSubmissionOfAnEditedFileDoesNotComplete`,
  `CancelledSubmissionOfAnEditWithEqualStampsNeverCompletes`, `CancelledSubmissionOfAFileThatReplacedADirectoryDoesNotComplete`.
- **Cost:** Such a cancellation reads the source once.
