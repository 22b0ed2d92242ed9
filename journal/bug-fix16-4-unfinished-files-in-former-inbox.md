# fix16-4: unfinished files in an unresponsive former receive directory stop sending

- **Found by:** The tester of the transfer fixes (a model).
- **Symptom:** After their sender resumed or cancelled 20 such files, the receiver did not send a 4-byte file.
- **Cause:** `PartialFile::open` and `PartialFile::abandon` each blocked one of the 16 storage threads.
- **Fix:** The unfinished files of one former directory share one task queue, and so one thread, until they are moved. After
  the sender's abort, a detached task deletes the partial file, and no sync waits for that abort.
- **Cost:** Those files move one at a time. While the directory does not answer, they count toward their sender's 32 transfers.
- **Test:** `test_up_sends_beside_unfinished_files_in_former_directory` in `tests/known_issues/test_files_slow_mounts.py`.
