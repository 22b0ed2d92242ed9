# limit-24: a phone that has been offline accepts a revoked phone's calls

- **Found by:** A review of the documented limits.
- **Symptom:** After a start, a suspend or an outage, a revoked neighbor's call rings before the reachable pool has delivered the new map.
- **Cause:** Nothing between the handshake and the application asked how old the map was.
- **Partial fix:** Once a server has reported a newer map, a phone does not acknowledge a peer's first direct offer until it has applied that map, for up to 5 s. The caller repeats the offer anyway.
  A first version accepted an offer that arrived in the same batch as the last chunk.
- **Attempt for the rest:** `CallAdmission`, in commit 3295a2d1 (703c4792 narrows it). After a start, a suspend or a detected outage, a call also waited for the first report of a relay, up to
  1 s plus three RTTs. It refused the revoked caller in all four cases. It also shifted the packets of some seeds of the seed gate, whose counts are exact: `unexplained_loss` of `basic` rose from 25 to 28,
  and `transfer_stuck` of `hidden_clock_steps` from 0 to 1. Exempting relayed offers and a phone's first start restored the two seeds that were examined. The whole gate has not been run on that version.
- **Rejected on paper:** Holding handshakes misses an idle connection. Holding the event lets the caller talk to nobody. Expiring certificates would stop a fleet whose operator is absent.
- **Test:** `RevokedPhoneCannotCallDuringTheDownloadOfTheMap`; the rest in `tests/known_issues/test_missed_revocation.py`.
