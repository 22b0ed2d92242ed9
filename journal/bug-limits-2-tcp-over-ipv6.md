# limits-2: the TCP fallback never bound over IPv6

- **Found by:** the limits tester (a model).
- **Symptom:** Calls failed with `peer_unreachable` where only TCP over IPv6 passed.
- **Cause:** A connection belonged to one address of a server, and the core always named the IPv4 one.
- **Fix:** `ServerStream` has one connection per server, to whichever of its addresses answers.
- **Test:** `test_call_connects_over_tcp_where_only_ipv6_works` in tests/lab/test_tcp_faults.py.
- **Cost:** None.
