# fix7-5: the standby was a crewmate on the phone's own tower

- **Found by:** the tester of the path fixes (a model).
- **Symptom:** The tower's failure cost 440 to 840 ms, although another crewmate's Wi-Fi with 110 ms of RTT met the
  deadline.
- **Cause:** The fix of api4-4 ranked a slow offer below one on the same network.
- **Fix:** Beside a fast route, independence outweighs delay, and no slow standby is replaced by one on a shared
  network.
- **Test:** `GatewayTest.StandbyPrefersASlowerIndependentUplinkToTheSameTower`.
- **Cost:** A standby can stay too slow if the only fast crewmates share the network of the first route.
