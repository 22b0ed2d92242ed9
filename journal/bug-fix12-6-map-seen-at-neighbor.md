# A phone did not adopt the servers' map after a neighbor had offered it

- **Found by:** the tester of the operator fixes (a model)
- **How it showed:** It kept an outdated list of servers, and some lookups failed. The fix of ops5-2 caused it.
- **Cause:** The map counted as known although only its revocations were taken.
- **Fix:** Maps from neighbors are remembered separately from the servers'.
- **Test:** `DeviceMapTest.AdoptsMapOfServersThatANeighborOfferedFirst`.
- **Cost:** None measured.
