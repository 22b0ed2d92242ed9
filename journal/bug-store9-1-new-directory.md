# store9-1: A receive directory that did not exist yet got no identity

- **Found by:** An independent test of the transfer store.
- **Symptom:** An application started with `CARD/inbox` before `inbox` existed. After a late mount, both ends reported files that the
  mount then hid.
- **Cause:** The mount depth of a missing path counted as 0, and only an existing directory was registered. An error, as on a read-only
  card, had the same effect.
- **Fix:** The start takes the depth of the nearest existing ancestor and stores it first. It then creates the directory and its
  identity file. A load that succeeds late repeats this.
- **Cost:** A receive directory on a mount exists before the first file.
- **Test:** `NewReceiveDirectoryTest` in `tests/transfer/receive_directory_test.cc`.
