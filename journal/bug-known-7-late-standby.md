# known-7: a failover to TCP, or to a gateway that is no standby yet, exceeds 300 ms (open)

- **Found by:** Listed in the documents, and shown on the real programs by the history tester (a model).
- **Symptom:** A gap of over 300 ms when the only link starts to block UDP, or when two routes fail 2 s apart.
- **Cause:** Both routes are set up after the failure. TCP starts after 500 ms without an answer, and then needs a
  connection, a binding and an announcement. A new standby waits 8 to 15 s after the loss of a route, because the uplinks that
  remain after a tower's failure are full (crew-gateway.md).
- **Fix:** None. Meeting 300 ms needs both routes before the failure: a TCP connection to a server for every phone in a
  call, or a new standby for every phone in the seconds in which a crew's recovery fills the remaining uplinks.
- **Test:** `tests/known_issues/test_history_known7_gateway_and_blocked_udp.py`, which is expected to fail.
