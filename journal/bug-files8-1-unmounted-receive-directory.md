# files8-1: a file restarts below the mount point of an unmounted receive directory (open)

- **Found by:** a review of the transfer fixes (a model).
- **Symptom:** After `receiver_data_lost`, the file arrives from offset 0 below the mount point. Its first partial file stays
  on the unmounted disk.
- **Cause:** An empty mount point looks like a directory whose partial file was deleted.
- **Fix:** None was tried. A failure instead would suspend the transfer after a card is replaced, until it is sent again.
- **Test:** `tests/known_issues/test_files_unmounted_receive_directory.py`, expected to fail.
