# A revocation took the quorum away while a large map downloaded

- **Found by:** the operator-tools tester (a model)
- **How it showed:** With one server down and one 100 ms away, lookups were stale for 3 s.
- **Cause:** Votes count only within one epoch, and the map took one round trip per 1,100 bytes.
- **Fix:** Servers fetch a delta from each other, in one round trip. A change of more than about 250 revocations still takes the whole map.
- **Test:** `LargeMapTest.RevocationKeepsQuorumOfTwoDistantServers`.
- **Cost:** Nothing measurable.
