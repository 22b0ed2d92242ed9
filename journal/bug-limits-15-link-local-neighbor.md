# limits-15: a phone with IPv4 could not reach a neighbor without it

- **Found by:** the limits tester (a model).
- **Symptom:** `peer_unreachable` on one Wi-Fi.
- **Cause:** Any other address removed the IPv6 link-local one.
- **Fix:** Links with beacons keep it unless they have another IPv6 address. It does not count as an address
  that survives a move.
- **Test:** `LinkSelectionTest.KeepsLinkLocalIpv6ForNeighborsWithoutIpv4` and
  `LocalDiscoveryTest.MoveThatKeepsOnlyTheLinkLocalAddressEndsThePaths`.
- **Cost:** One more socket, candidate and copy of each query on an IPv4 network.
