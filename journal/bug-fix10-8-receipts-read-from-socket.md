# fix10-8: receipts that were read from a Unix socket repeated

- **Found by:** a tester of the transfer and call fixes (a model).
- **Symptom:** The reader had read 19 of 20, and the next `up` repeated all 20.
- **Cause:** `SIOCOUTQ` gives no offset, so the fix of api5-3 confirms receipts only when the socket is empty.
- **Fix:** None in the code, because a repeated receipt is the safe error. The manual states the condition.
- **Test:** `tests/known_issues/test_files_read_receipts_repeat.py`, expected to fail.
