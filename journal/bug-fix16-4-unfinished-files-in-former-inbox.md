# fix16-4: unfinished files in an unresponsive former receive directory stop sending

- **Found by:** The tester of the transfer fixes (a model).
- **Symptom:** After their sender resumed or cancelled 20 such files, the receiver did not send a 4-byte file.
- **Cause:** By the code, `PartialFile::open` and `PartialFile::abandon` each block one of the 16 storage threads.
- **Status:** Open, and not attempted. The move must leave the storage threads but stay ordered with its transfer's tasks.
- **Test:** `tests/known_issues/test_files_slow_mounts.py`, expected to fail.
