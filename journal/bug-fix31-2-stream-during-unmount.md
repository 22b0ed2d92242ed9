# fix31-2: A stream that was written during an unmount lost its durable bytes

- **Found by:** An independent test of the database's copy.
- **Symptom:** With a `transfers` directory below the mount point, 2,000 bytes were reported as durable while the spool had 1,000. The stream then failed
  with `source_changed`, and the receiver got nothing.
- **Cause:** An append opened the spool by its path, and created a sparse second one. Only the commit checked the directory, and its retry stored the new size.
- **Fix:** An append requires a spool with all stored bytes. The store checks the directory before a spool is created at either end, and after each append
  of a sender.
- **Cost:** An append waits for a running commit. The effect on throughput was not measured.
- **Test:** `WritesToAnotherMountAreNotDurable` and `WriteDoesNotRecreateADeletedSpool` in `tests/transfer/stream_storage_test.cc`, and
  `tests/known_issues/test_stream_during_state_unmount.py`.
