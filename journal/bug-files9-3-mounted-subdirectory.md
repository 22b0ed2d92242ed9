# files9-3: a file fails if its subdirectory of the receive directory is a mount point (open)

- **Found by:** The tester of the commands and libraries (a model).
- **Symptom:** The file is transferred, and then fails with `receiver_io_error`. Nothing is lost.
- **Cause:** The partial file is in the receive directory, and a rename cannot cross mounts.
- **Fix:** None was tried. It needs a crash-safe copy within the delivery.
- **Test:** `tests/known_issues/test_files_mounted_subdirectory.py`, expected to fail.
- **In 0.4.0:** Fixed; see [receive-directory.md](receive-directory.md).
