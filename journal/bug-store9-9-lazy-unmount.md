# store9-9: A lazy unmount as a transfer started made the receiver forget its card

- **Found by:** An independent test of the transfer store.
- **Symptom:** All later files were stored below the mount point, and reported as delivered.
- **Cause:** The identity file was found through the card's descriptor, and the mount depth through the path, which by then led below
  the card. That pair means that the operator gives up the mount.
- **Fix:** `Directory::get_mount_depth` walks from the descriptor to the root, and has no result for a detached mount. The directories
  that a delivery opens are checked in the same way, which closes the same race for empty directories.
- **Cost:** About five `stat` calls for each component of the path, twice for each file.
- **Test:** `test_lazy_unmount_as_a_file_starts_keeps_the_mount_expected` in `tests/transfer/test_receive_directory.py`.
