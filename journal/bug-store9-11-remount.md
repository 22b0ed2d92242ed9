# store9-11: Mounting the same card again failed the rest of the queue

- **Found by:** An independent test of the transfer store.
- **Symptom:** 368 of 400 files failed with `receiver_io_error` (EXDEV) after `umount --lazy` and `mount`.
- **Cause:** Transfers share the descriptor of their staging directory, which belonged to the detached mount. Linux renames nothing
  between two mounts of one file system.
- **Fix:** The final rename takes both directories from the chain that was just opened. Counting the two mounts as different
  directories was rejected, because the partial file would then be copied onto itself.
- **Cost:** None.
- **Test:** `test_file_arrives_through_a_new_mount_of_its_card` in `tests/transfer/test_receive_directory.py`.
