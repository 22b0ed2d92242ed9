# fix9-1: a phone with a slow uplink kept a slow gateway beside a fast crewmate

- **Found by:** the tester of the gateway fixes (a model).
- **Symptom:** The call stayed silent, although a crewmate's uplink met the deadline.
- **Cause:** The fix of fix7-5 took every own uplink for a fast route, and so preferred an independent gateway to a fast
  one. A table of uplinks showed three more cases: a gateway between 100 and 140 ms stayed although the call was late, one
  of 300 ms stayed beside a crewmate with 120 ms, and a failed gateway was replaced only after 8 to 15 s.
- **Fix:** During a call, an own uplink above 140 ms is no route. The limit for a fast route is 100 ms while no path of a
  call meets its deadline. Beside a single gateway above 190 ms, each other crewmate is measured in turn.
- **Test:** `StandbyChoiceTest`, `GatewayTest.LateCallMovesToAFastCrewmateThatAppears` and
  `PhoneWithASlowUplinkHasAStandbyBesideItsGateway`, and `test_call_uses_the_fast_crewmate_beside_a_slow_wifi`.
- **Cost:** Such a phone takes a slot at two crewmates during a call.
