# fix15-1: slowly failing mounts kept a readable file suspended

- **Found by:** The tester of the transfer and operator fixes (a model).
- **Symptom:** The file did not resume in 60 s beside two source directories that fail after 8 s.
- **Cause:** An abandoned batch of checks discarded its earlier results, and the directories stalled in turn.
- **Fix:** Applying those results left a delay of 6 s for each directory that never answers. Now each directory has its own
  detached task, up to 64 at once.
- **Cost:** Files of different directories resume in the order in which their checks return.
- **Test:** `tests/known_issues/test_files_slow_mounts.py`.
