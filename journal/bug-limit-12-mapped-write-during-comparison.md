# limit-12: A write through a memory mapping was reported as delivered

- **Found by:** A review of the documented limits.
- **Symptom:** A delivered file was submitted, submitted again during the comparison, edited through a mapping and submitted a third time. It completed.
- **Cause:** After the first repetition, the comparison trusted the time stamps. Linux sets them at the page fault, and a dirty page has none.
- **Fix:** The stamps count only where they can be made complete. A repetition takes the stamps, calls `fdatasync`, and then reads. The writeback
  write-protects the mappings, so the next write faults. That holds on ext4, XFS, Btrfs and F2FS; only ext4 was tested.
  Elsewhere, each submission repeats the read. So that frequent ones do not prevent the result (fix25-2), `Endpoint::send_file` then compares the source
  itself, and submits nothing if it matches.
- **Rejected:** A result for each submission, because an application takes the first completion for that of its latest bytes. A read lease, which
  would reveal a writable mapping, because it needs the file's owner and signals the process.
- **Cost:** One `fdatasync` of the source in a repeated comparison. On other file systems, `send_file` blocks for one read from the third overlapping submission on.
  There, `send` commands for one file that start more often than it can be read delay each other's result.
- **Test:** `MappedSourceTest` on a disk and on tmpfs, and `test_continuous_rescan_gets_a_result_on_tmpfs`.
