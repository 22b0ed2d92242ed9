# fix16-1: a readable file stayed suspended behind 63 directories with missing sources

- **Found by:** The tester of the transfer fixes (a model).
- **Symptom:** The second suspended file of a directory did not resume in 40 s.
- **Cause:** A pass stopped at the first file of the 64th directory, and the next one skipped that directory as busy.
- **Fix:** Each directory has a queue of files to check, and the directories take the 64 tasks in turn. No file is skipped.
- **Test:** `tests/known_issues/test_files_missing_directories.py`.
