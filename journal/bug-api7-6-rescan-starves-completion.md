# api7-6: a program that submitted its outbox before each poll never got a completion

- **Found by:** The tester of the commands and libraries (a model).
- **Symptom:** The file was delivered, but the program never saw `TransferCompleted`.
- **Cause:** Each submission withdrew the queued event (api2-1), and the next one arrived after the poll.
- **Fix:** Instead of a second withdrawal in a row, `send_file` hashes the source, and keeps the event if the bytes match.
  Comparing only size and time could report an edited file as delivered.
- **Cost:** That call blocks while it reads the file.
- **Test:** `test_rescan_gets_the_result_of_the_current_bytes` in `tests/known_issues/test_files_outbox_rescan.py`, and
  `EventQueueTest.CompletionAfterAWithdrawalCountsAsRepeated`.
