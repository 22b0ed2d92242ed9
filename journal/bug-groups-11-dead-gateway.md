# groups-11: an idle phone kept a gateway that had stopped or restarted

- **Found by:** the groups tester (a model).
- **Symptom:** It could not be called for about 20 s.
- **Cause:** The gateway said nothing at its close, and its announcement after a restart was ignored.
- **Fix:** A closing gateway withdraws its uplinks. A beacon of a silent gateway makes the client repeat its
  request. A gateway that vanishes silently is noticed only at the next burst, so an idle phone without an uplink keeps
  a second one, and relays copy a handshake to both. If it had no second one, the caller waits for that burst (known-8).
- **Test:** `test_idle_phone_replaces_a_gateway_that_stops_or_restarts` and `test_idle_phone_is_reachable_after_its_gateway_crashes`
  in tests/lab/test_gateway.py; `GatewayTest.IdlePhoneIsReachableAfterItsGatewayVanishes`.
- **Cost:** The idle phone's keepalives cross two crewmates' uplinks. The spare yields its slot to any other client.
