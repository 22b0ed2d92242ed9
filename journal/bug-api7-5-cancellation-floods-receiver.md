# api7-5: `cancel --peer` of a long running queue stalled the receiver

- **Found by:** The tester of the commands and libraries (a model).
- **Symptom:** The receiver created thousands of partial files, and another sender's file waited up to 41 s.
- **Cause:** The command cancelled in the order of the queue, so each cancellation freed a slot for the next file's offer.
- **Fix:** It cancels in the order of the random ids, which starts about 32 ln(n / 32) of n files.
- **Test:** `test_cancel_offers_few_queued_files` in `tests/known_issues/test_files_queue_operations.py`.
