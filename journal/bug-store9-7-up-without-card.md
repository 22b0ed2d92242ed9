# store9-7: `up` exited while the card of its receive directory was not mounted

- **Found by:** An independent test of the transfer store.
- **Symptom:** An ordinary user got "Permission denied" below a mount point of root, so the device took no calls.
- **Cause:** `up` checked the directory before the Endpoint had loaded the known mounts.
- **Fix:** `up` reports that error only if the Endpoint expects no missing mount there.
- **Cost:** With an unusable receive directory, the Endpoint opens for a moment before `up` exits.
- **Test:** `test_up_waits_for_a_mount_whose_mount_point_is_not_writable` in `tests/transfer/test_receive_directory.py`.
