# A large group on a mesh took up to 30 s to connect (groups9-7)

- **Found by:** an independent test of group calls on real sockets
- **How it showed:** Of the 1,260 member states of 36 phones without a server, 914 became `connected` only after 10 s.
- **Cause:** Each pair needed its own multicast query, and a link carries 30 per second.
- **Fix:** A member announces itself when it joins, whatever the multicast budget. A device keeps its neighbors' beacons for 10 s, and a new handshake uses them. The last state is now `connected` after 0.9 s.
- **Test:** `LargeGroupTest.MembersOnAMeshConnectWithoutAQueryForEachPair`.
- **Cost:** One beacon on each Wi-Fi or wired link, and two on a mesh, for each group that a device joins.
