# fix5-3: second copies after a confirmation that could not be stored

- **Found by:** a tester of recent fixes (a model).
- **Symptom:** `send` beside `up` exited with 1 because it could not store its confirmation. The repeated command delivered every file again.
- **Cause:** The transfers ended in memory before the confirmation was stored, and a failed one was retried in the background.
  On a full copy-on-write disk it failed because writing the commit ids needs space.
- **Fix:** `send` uses `TransferManager::try_confirm_files`, which ends the transfers only once the confirmation is durable. After a
  failure it saves their records again and retries nothing. An overwrite that does not fit deletes the spare file.
- **Test:** `test_send_after_a_failed_confirmation_makes_no_second_copy`, `SenderStorageTest.FailedConfirmationAttempt*`,
  `ReservedSpaceStoresAConfirmationOnAFullCopyOnWriteDisk`.
- **Second fix:** If the disk failed after the first record was deleted, the confirmation held although `send` exited with 1. The committing deletion now
  decides the result, and the remaining steps are retried. `ConfirmationAttemptReportsItsEffectAfterADiskFailureAtEveryOperation` shows it.
- **Cost:** If the disk then loses that deletion, the next `send` makes no new copy, and says so.
