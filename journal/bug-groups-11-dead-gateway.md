# groups-11: an idle phone kept a gateway that had stopped or restarted

- **Found by:** the groups tester (a model).
- **Symptom:** It could not be called for about 20 s.
- **Cause:** The gateway said nothing at its close, and its announcement after a restart was ignored.
- **Fix:** A closing gateway withdraws its uplinks. A beacon of a silent gateway makes the client repeat its
  request. A gateway that vanishes silently is still noticed only at the next burst.
- **Test:** `test_idle_phone_replaces_a_gateway_that_stops_or_restarts` in tests/lab/test_gateway.py.
- **Cost:** None.
