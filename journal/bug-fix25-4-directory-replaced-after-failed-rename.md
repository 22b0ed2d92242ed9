# fix25-4: a file fails at every `send` if the receive directory is replaced after its rename failed

- **Found by:** A tester of the transfer fixes (a model).
- **Symptom:** After a failed rename and `mv inbox old; mkdir inbox`, each `send` reports `receiver_io_error`.
- **Cause (by reading):** The record stays in the publishing phase, where only the former directory shows whether the file has its name.
- **Fix:** Open, and not tried. The record would have to store that no rename has happened; a mistake there makes second copies.
- **Test:** `tests/known_issues/test_files_directory_replaced_after_failed_rename.py`, expected to fail.
- **In 0.4.0:** Fixed; see [receive-directory.md](receive-directory.md).
