# Damaged files made a phone forget its revocations

- **Found by:** the operator-tools tester (a model)
- **How it showed:** After a flipped bit in `newest-pool-map`, and later after damage to both copies, a phone answered a revoked phone.
- **Cause:** A damaged or unreadable file counted as absent.
- **Fix:** `revocations` is a second copy. If one file is damaged and the other is not intact, the phone trusts no peer, and says why, until a server has sent its map. A neighbor's map does not end that, because the neighbor may be the revoked phone. `revocations` version 2 stores the authority's key, so the files of an earlier fleet are no damage.
- **Test:** `DamagedRevocationsTest`, `FileStateCacheTest.UnreadableRevocationsAreNotAbsent`.
- **Cost:** Such a phone makes no call until it reaches a server or gets a copy of the map. If both files are deleted, it cannot be told from a new phone.
