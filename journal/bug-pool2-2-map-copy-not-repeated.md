# A failed write of a server's `newest-pool-map` was not repeated

- **Found by:** a review of the code (a model)
- **How it showed:** The file kept an old map until the next change, so a later loss of `data/` went back to that map.
- **Cause:** The error was ignored.
- **Fix:** The write is repeated every 500 ms until it succeeds.
- **Test:** `DiskStorageTest.RepeatsFailedCopyOfPoolMap`.
- **Cost:** The disk thread wakes twice per second.
