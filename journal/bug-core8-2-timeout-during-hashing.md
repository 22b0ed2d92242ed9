# core8-2: `send --timeout` counts hashing as no progress

- **Found by:** the core tester (a model).
- **Symptom:** `send` exits with "no progress" if either end hashes for longer than `--timeout`, at a resumption or
  before delivery. Without `up`, each repetition hashes the prefix again, so it may never advance. No data is lost.
- **Cause:** `SendOperation::record_progress` resets the timer only for a new offset or a finished transfer, and
  hashing raises no event.
- **Fix:** Not attempted. `send` needs hashing progress, which from the receiver takes a new message.
- **Test:** `tests/known_issues/test_files_timeout_during_verification.py`, expected to fail.
- **Fixed in 0.4.0:** Each hashed part of 4 MiB, at either end, repeats the progress event. The tests are now in `tests/transfer/test_hashing_progress.py`.
