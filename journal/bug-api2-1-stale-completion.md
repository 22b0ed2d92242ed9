# api2-1: an edited file got the completion event of its earlier version

- **Found by:** a tester of the libraries (a model).
- **Symptom:** After a run was killed before `confirm`, the documented program reported an edited file as sent.
- **Cause:** The start had queued the old completion, and `send_file` returned the same id.
- **Fix:** A submission withdraws that event from the manager's queue and from the Endpoint's.
- **Test:** `SenderStorageTest.SubmissionWithdrawsTheCompletionOfAnEarlierVersion`,
  `test_edited_file_does_not_get_the_completion_of_the_earlier_run`.
- **Cost:** Such a program now waits for the receiver, also if the file is unchanged.
