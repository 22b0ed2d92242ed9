# store9-5, store9-14: The space that the reserve freed did not reach the database

- **Found by:** An independent test of the transfer store.
- **Symptom:** On an ext4 disk that root had filled, 44 of 50 files of an ordinary user failed. Beside a program that kept writing, 140
  of 300 submissions were stored.
- **Cause:** Freed blocks belong to the file system, which gives them to root's share or to the next writer.
- **Fix:** The primary and its log each own 576 KiB in advance, and a checkpoint no longer truncates the primary. The reserve files
  remain for copy-on-write file systems, on which an overwrite needs space.
- **Cost:** 1.1 MiB more in each state directory. On Btrfs, another writer can still take the freed space.
- **Test:** `SubmissionsFitAlthoughAnotherProgramTakesAllFreedSpace` in `tests/transfer/database_repair_test.cc`.
