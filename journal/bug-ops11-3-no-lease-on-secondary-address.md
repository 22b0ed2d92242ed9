# ops11-3: a server on a secondary address got no relay lease

- **Found by:** an independent test of the operator's tools.
- **Symptom:** Relays passed on no group frame, so a speaker to 5 listeners sent 755 kB instead of 388. Each lease response reached a closed port.
- **Cause:** A lease has the wildcard as its source. The worker passed that as `IP_PKTINFO`, which overrides the bound address, so the challenge left from the primary address.
- **Fix:** The worker sets no source for a wildcard.
- **Cost:** None.
- **Test:** `RelayServiceTest.ChallengesAnotherRelayFromItsBoundAddress`.
