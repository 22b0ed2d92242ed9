# fix13-1: a cancelled incoming transfer blocked `send` if its directory did not answer

- **Found by:** a tester of the transfer fixes (a model).
- **Symptom:** `send` did not exit, and with 20 such records it delivered nothing.
- **Cause:** Each start repeated the deletion of every failed transfer's partial file, which blocked a storage worker.
- **Fix:** A start repeats it only in the current receive directory. Elsewhere, a partial file whose deletion failed stays
  until its record expires.
- **Test:** `tests/transfer/test_unresponsive_mount.py`.
