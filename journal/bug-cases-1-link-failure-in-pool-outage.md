# cases-1: a link failure during an outage of the pool silenced calls for seconds

- **Found by:** A model that wrote simulator scenarios.
- **Symptom:** All servers failed, and one link 4 s later. 114 of 200 streams had gaps above 300 ms, of up to 7 s, beside a direct path that worked.
- **Cause:** Pairs of different kinds were left to the relays even while none answered. A link that only servers had answered on counted as silent, which stopped its checks, and every unanswered probe made it silent again.
- **Fix:** `LocalLinks` reports when no relay answers on any link. Meanwhile, relay paths count as too slow, every direct pair is checked, also on silent links, and an unanswered probe does not make a link silent.
- **Test:** `SuccessiveFaultsTest.LinkFailsDuringPoolOutage`.
- **Cost:** Up to three direct standbys are renewed during the outage.
- **Open:** A silent call notices the outage only with its next relayed renewal or keepalive. Two streams still have gaps of 340 and 360 ms after that link failure; with 6 s between the faults, the longest is 100 ms. A peer that still reaches the pool does not open its NAT.
