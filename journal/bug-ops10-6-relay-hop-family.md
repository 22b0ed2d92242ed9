# ops10-6: A relay dropped copies for a server without the request's address family

- **Found by:** An independent test of a pool with dual-stack and IPv4-only servers.
- **Symptom:** A listener of an IPv6-only speaker lost 40 to 160 ms of speech every 10 s.
- **Cause:** The copying relay sent to another relay only in the family in which the fan-out request had arrived.
- **Fix:** It uses the other family if the server lacks that one. A worker without a socket of that family drops the datagram.
- **Cost:** None.
- **Test:** `RelayLeaseTest.RequestOverIpv6ReachesARelayWithOnlyIpv4`; `tests/known_issues/test_group_with_ipv4_only_server.py`.
