# groups-6: short mesh outages filled the tunnel table

- **Found by:** the groups tester (a model).
- **Symptom:** 25 to 30 s without a gateway after a few dropouts in a group call.
- **Cause:** Each member solicitation opened a new tunnel, and a full table evicted only after 30 s, also for
  a link to the pool.
- **Fix:** A tunnel that is opening is reused. A full table evicts superseded and silent tunnels first, and a
  tunnel to the pool, which its hello marks, displaces those between members.
- **Test:** `TunnelTableTest.EarlierTunnelsOfOneNeighborDoNotFillTheTable`,
  `TunnelsBetweenMembersYieldToUplinksInBothRoles` and `ReusesATunnelThatIsOpening`.
- **Cost:** One more byte in a hello.
