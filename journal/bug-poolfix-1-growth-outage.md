# A joining server's crash stopped a pool that grew from one server

- **Found by:** the tester of the pool's fixes (a model)
- **How it showed:** The first server stayed `recovering`, although it and one joining server had every record.
- **Cause:** The fix for a grown pool made every only replica recover again under its next map.
- **Fix:** It need not if a pending server has had the same epoch, which shows that its map is not from an old disk.
- **Test:** `GrownPoolTest.ToleratesCrashOfJoiningServerThatWasPending`.
- **Cost:** Nothing measurable.
