# fix22-5: removing a subdirectory while a file gets its name can alter that name

- **Found by:** A tester of the transfer fixes (a model).
- **Symptom:** If a program moves or removes `photos` every few milliseconds, some files arrive in `photos (1)`, or as `12_30`
  for `12:30`. `file_received` reports the altered path.
- **Cause (by reading):** `final_path.cc` works on paths. A directory that disappears after `mkdir` has found it counts as a name
  collision, and ENOENT counts as a forbidden name if the directory is created again with the same inode.
- **Fix:** Open, and not tried: a fix without a race needs operations on directory descriptors, which `FileSystem` lacks.
- **Test:** `tests/known_issues/test_files_removed_subdirectory.py`, expected to fail.
- **In 0.4.0:** Fixed; see [receive-directory.md](receive-directory.md).
