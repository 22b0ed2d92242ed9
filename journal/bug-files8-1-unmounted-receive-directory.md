# files8-1: a file restarts below the mount point of an unmounted receive directory

- **Found by:** a review of the transfer fixes (a model).
- **Symptom:** After `receiver_data_lost`, the file arrives from offset 0 below the mount point. Its first partial file stays
  on the unmounted disk.
- **Cause:** An empty mount point looks like a directory whose partial file was deleted.
- **Fix:** The record stores the depth of the directory's mount point. If the partial file is missing and the depth is now smaller,
  the receiver makes the sender repeat its offer. A replaced card has the same depth, so its files start again at once.
- **Cost:** After a card is removed for good, its unfinished files wait 10 minutes before they start from 0.
- **Test:** `MissingMountTest` in `tests/transfer/receiver_storage_test.cc`, and `tests/known_issues/test_files_unmounted_receive_directory.py`.
