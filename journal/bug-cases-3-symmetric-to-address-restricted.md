# cases-3: no direct path between a symmetric and an address-restricted NAT

- **Found by:** A model that wrote simulator scenarios.
- **Symptom:** The call stayed relayed, and was silent throughout an outage of the pool.
- **Cause:** The mapping of a symmetric NAT was never checked, so the other NAT never admitted packets from that IP address.
- **Fix:** The pair has low priority at both ends, and is checked when a relay is used in its place.
- **Test:** `cases/symmetric_to_address_restricted.toml`, `PairRulesTest`.
- **Cost:** Between a symmetric and a port-restricted NAT, both ends now send unanswered checks, with the usual backoff. Measured together with cases-1 and cases-2, `peak_nat_rebind` (scale 0.1, three seeds) sends 3% more check bytes after the fault; the p99 gap of talking streams rose from 580 to 640 ms, and the on-time ratio fell from 0.972 to 0.970. The symmetric end needs no retries from the other, so some of those checks could be saved.
