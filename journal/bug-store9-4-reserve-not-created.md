# store9-4: A phone with less than 2% of free space got no reserve

- **Found by:** An independent test of the transfer store.
- **Symptom:** With 18 MiB free of 1 GiB, no reserve file was created, and 45 of 50 files failed once the disk was full.
- **Cause:** The reserve asked for the space that incoming files may use, which excludes the last 2%.
- **Fix:** It tries the write.
- **Cost:** The reserve can take the last 2 MiB of a disk.
- **Test:** `ReserveNeedsNoSpaceBeyondItsOwn` in `tests/transfer/database_repair_test.cc`.
