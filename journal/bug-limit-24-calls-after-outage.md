# limit-24: a phone that had been offline accepted a revoked phone's calls

- **Found by:** A review of the documented limits.
- **Symptom:** After a start, a suspend or an outage, a revoked neighbor's call rang before the reachable pool had delivered the new map.
- **Cause:** Nothing between the handshake and the application asked how old the map was.
- **Fix:** `CallAdmission`. A phone that may have missed a notice does not acknowledge a peer's first offer until a relay has reported its epoch and any newer map is downloaded. The caller repeats the offer anyway.
- **Rejected on paper:**
  - Holding handshakes misses an idle connection. Holding the event lets the caller talk to nobody.
  - The rule of the file gate, a majority within the last second, adds a round trip to the pool to every direct call, and its timeout to every call while two homes are down.
  - Expiring certificates would stop a fleet whose operator is absent, and need a right clock on every phone.
- **Failed first version:** It accepted an offer that arrived in the same batch as the last chunk of the map, before the connections had applied that. It also delayed
  calls in fleets that never had a server, which changed `ElasticCallTest`, and offers that a relay had already checked, which changed the seed gate.
- **Cost:** A phone with a link that could reach the pool, and does not, delays a call by 1 s plus three RTTs, once per 30 s. A download of a map delays calls by up to 5 s.
- **Remains:** A pool that is later than the timeout, as for [files](bug-limit-23-conflicting-map.md); a phone with only a mesh, or in its first start until a relay answers, where waiting changed the seed gate's counts; an outage between two keepalives, which the phone cannot detect. A phone's own calls do not wait.
- **Test:** `CallAdmissionTest`; the rest in `tests/known_issues/test_missed_revocation.py`.
