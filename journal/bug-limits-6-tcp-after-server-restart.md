# limits-6: an idle phone on TCP was unreachable after server restarts

- **Found by:** the limits tester (a model).
- **Symptom:** Callers got `peer_unreachable` for up to 25 s.
- **Cause:** A closed connection was reopened only by the next burst.
- **Fix:** A connection in use is reopened at once, with retries for 30 s, and the link then proves its
  bindings.
- **Test:** `test_idle_phone_reconnects_to_restarted_servers_before_its_next_burst` in
  tests/lab/test_tcp_faults.py.
- **Cost:** None.
