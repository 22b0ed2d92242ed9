# fix27-1: a late mount hides received files

- **Found by:** A tester of the transfer fixes (a model).
- **Symptom:** The receiver started 3 s before its card was mounted. `send` exited with 0, and 8 of 40 files were below the mount point.
- **Cause:** The receiver accepts new files while others await the mount, and the fix of fix22-1 offered them.
- **Fix:** That fix is undone. Open, and not tried: with fewer than 32 unfinished files, new ones are still accepted.
- **Test:** `DeferredFilesTest.KeepLaterFilesQueuedUntilTheMount`; `test_new_file_is_not_hidden_by_a_late_mount` is expected to fail.
- **In 0.4.0:** Fixed; see [receive-directory.md](receive-directory.md).
