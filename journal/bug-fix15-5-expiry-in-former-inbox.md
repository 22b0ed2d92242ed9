# fix15-5: expiry in an unresponsive former receive directory stopped sending

- **Found by:** The tester of the transfer and operator fixes (a model).
- **Symptom:** After 20 records expired, a 4-byte file was not sent.
- **Cause:** Each deletion blocked one of the 16 storage threads.
- **Fix:** `PartialFileRemover` deletes in a former directory, on one detached thread for each. A record is removed only
  after its partial file. `./inbox` is no former directory of `inbox`.
- **Test:** `tests/known_issues/test_files_slow_mounts.py`, and `RecordLifecycleTest.*Directory`.
