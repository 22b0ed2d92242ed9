# fix14-3: a call stayed behind two slow gateways

- **Found by:** The tester of the rate and relay fixes (a model).
- **Symptom:** No frame arrived in 25 s, although a crewmate with 55 ms one way was in range.
- **Cause:** `needs_trial` needed a free slot, and `is_improvement` an offer of at most 100 ms of RTT.
- **Fix:** While every call is late, a trial replaces a gateway above 190 ms. The phone remembers each neighbor's RTT, and returns
  to a replaced one that was faster, so that no slower standby remains as in fix11-1.
- **Test:** `GatewayTest.LateCallLeavesTwoSlowGatewaysForATimelyCrewmate` and `test_call_leaves_two_slow_gateways_for_a_timely_one`.
- **Cost:** Each trial takes up to 8 s. A late call gets none beside a timely call: a tester of the fix (a model) saw that cost
  the timely call its standby, and 1 to 14 s in a failover (`GatewayTest.LateCallTakesNoGatewayFromATimelyOne`).
  `tests/known_issues/test_late_call_beside_timely_call.py` has that remaining case, and is expected to fail.
