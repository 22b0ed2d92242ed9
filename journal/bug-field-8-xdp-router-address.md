# field-8: XDP kept the old MAC address of the router

- **Found by:** the field tester (a model).
- **Symptom:** Idle phones were unreachable after a router failover.
- **Cause:** The proof request that would renew the next hop was sent to the old one.
- **Fix:** A copy of each proof request goes through the UDP socket.
- **Test:** `test_idle_phone_is_reachable_after_the_router_changes_its_mac_address` in
  tests/lab/test_relay_xdp.py.
- **Cost:** Twice the proof requests with XDP.
