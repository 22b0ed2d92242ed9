# fix15-1: slowly failing mounts kept a readable file suspended

- **Found by:** The tester of the transfer and operator fixes (a model).
- **Symptom:** The file did not resume in 60 s beside two source directories that fail after 8 s.
- **Cause:** An abandoned batch of checks discarded its earlier results, and the directories stalled in turn.
- **Fix:** It applies all of them. Open: each directory that never answers still delays the others by 6 s.
- **Test:** `tests/known_issues/test_files_slow_mounts.py`.
