# A restarted relay regained the routes of talking calls last (load9-6)

- **Found by:** an independent load test on real sockets
- **How it showed:** After a restart of all relays, a dispatcher with 6,020 calls heard its 20 talkers again after up to 4.5 s.
- **Cause:** Routes were registered at 64 per round trip, in the order of their random ids.
- **Fix:** The most recently used routes go first.
- **Test:** `RelayClientTest.RestartedRelaysRegainTheRoutesInUseFirst`.
- **Cost:** Each update selects from all waiting routes. The whole table takes as long as before, so a peer that starts to talk meanwhile can wait for seconds.
