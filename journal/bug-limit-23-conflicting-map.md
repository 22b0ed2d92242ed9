# limit-23: files reached a phone that a map without a higher epoch had revoked

- **Found by:** A review of the documented limits.
- **Symptom:** A phone had missed the notices of a conflicting map. Its relays confirmed its own map, and it sent files to the revoked phone.
- **Cause:** A bind response has only an epoch, which does not identify a map.
- **Fix:** From epoch 2, `MapConfirmation` also asks the homes' registries, whose replies have the fingerprint. The gate needs a majority of both, and counts only maps that the phone knows.
- **Failed first version:** It waited for every download, so the older map of one lagging server held files and calls for seconds. A tester found that.
- **Rejected on paper:** A fingerprint in each bind response adds 8 bytes to every keepalive.
- **Cost:** From epoch 2, three small registry requests per check, repeated every 500 ms. The first file of a connection always waits one round trip to the pool, and the whole timeout if the registries shed those requests. Each repetition takes the next link, so with three links one lost datagram delayed a file by up to 2.2 s.
- **No fix for the rest:** Until its first answer, a late pool gives a phone exactly the input of an absent one, and files must flow without a pool. Any timeout loses to a later pool.
- **Test:** `ConflictingMapTest`; the rest in `tests/known_issues/test_missed_revocation.py`.
