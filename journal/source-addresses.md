# Selecting a source address

**Problem.** A link took the best-ranked address of each family at every change. A further address that did
not route, such as a global one beside a private one, replaced the working address and silenced the link.
Any IPv4 address turned NAT64 off, and any change of address recreated the link with all its paths.

| Option | Result |
|---|---|
| One link per address | Not built: IPv6 hosts have several addresses, which would multiply bindings and checks and pose as independent standbys. |
| Rotate addresses while the link is unanswered | Not built: with the pool down, it would break working calls on the local network. |
| Decide from the routing table | Kept only as the first guess. It cannot see a router's source filter, and multipath routes have no single gateway. |
| **Probe each address against the servers, and keep one that works** | Chosen. |

Probes use separate sockets and run only where there is a choice. No answer at all is no information, so the
current address stays. TCP probes cover networks that block UDP.

RFC 6724 prefers a temporary address, which often appears a moment after the stable one. Changing the source
needs new firewall state at each peer, so a change for preference alone waits for 5 s without call traffic.

When the router starts to drop the current address of a phone's only link, the gap was 1,280 and 980 ms in one
run of `test_call_moves_to_another_address_when_its_own_stops_routing`. It was 5.0 s on a link
that used TCP, where the first version never recovered: only UDP requests reported an unanswered link, and only until TCP had connected.
