# The end of most connections silenced the others (load9-2)

- **Found by:** an independent load test on real sockets
- **How it showed:** When 1,650 of a dispatcher's 2,200 calls expired, the talking ones lost up to 592 ms.
- **Cause:** `RouteRegistration` bounded the removals that wait for a dead relay by restarting its table. Removals left only at 64 per 4 s, so that hit all live relays at once too.
- **Fix:** A removal cancels an addition that has not left, so the relay's table bounds the removals, and nothing restarts. Full updates of removals follow each other without a pause.
- **Test:** `RelayClientTest.RemovingMostRoutesInterruptsNoOther`.
- **Cost:** None known.
