# fix22-1: 32 files that awaited a mount blocked every new transfer to their peer

- **Found by:** A tester of the transfer fixes (a model).
- **Symptom:** After the receiver's card was removed during a directory's transfer, a new `send` made no progress.
- **Cause:** The fix of files8-1 defers the offers of such files, and they kept all 32 slots of `PeerSender`.
- **Fix:** Each deferred offer adds a slot, up to 4. Moving deferred files to the back of the queue would reorder it
  whenever a receiver defers every offer.
- **Cost:** Up to 36 transfers run at once after the mount, which adds up to 1 MiB to the receiver's windows.
- **Remains:** A removal while those 36 run blocks the queue until the mount or its timeout, which each restart of the receiver starts again.
- **Test:** `DeferredFilesTest` in `tests/transfer/receiver_storage_test.cc`.
