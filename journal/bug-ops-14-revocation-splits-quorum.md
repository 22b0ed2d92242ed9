# A revocation took the quorum away while a large map downloaded

- **Found by:** the operator-tools tester (a model)
- **How it showed:** With one server down and one 100 ms away, lookups were stale for 3 s.
- **Cause:** Votes counted only within one epoch, although a revocation moves no record.
- **Fix:** A server keeps voting and merging with a peer whose epoch it has left without a change of the placement, and addresses it under that epoch. It ignores that peer's forwards of revoked records.
- **Test:** `LargeMapTest.QuorumHoldsWhileOneOfTwoServersDownloadsMap`, `ServerWithNewMapDoesNotVoteForRevokedDevice`.
- **Cost:** Until it has the map, the lagging server answers lookups of a revoked phone as current, where it answered them as stale.
