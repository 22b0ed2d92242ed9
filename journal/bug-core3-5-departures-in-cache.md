# Deleting the cache undid departures from group calls

- **Found by:** The third core tester (a model).
- **Symptom:** A member that had hung up in an outage rang again.
- **Cause:** The departures were in `cache/`, which is documented as safe to delete.
- **Fix:** `left-groups` is stored beside the revocations, and a failed write of it is repeated.
- **Test:** `FileStateCacheTest.DeparturesSurviveDeletionOfCacheDirectory`.
- **Cost:** None.
