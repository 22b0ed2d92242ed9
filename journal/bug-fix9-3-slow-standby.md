# fix9-3: a slow standby was preferred to a fast one on another tower

- **Found by:** the tester of the gateway fixes (a model).
- **Symptom:** After the phone's LTE failed, its call to a distant peer stayed silent on a crewmate's slow Wi-Fi.
- **Cause:** The fix of fix7-5 ranked an offer's kind above its delay. The reverse order brings fix7-5 back, because one
  tower can give its phones different public addresses.
- **Fix:** A phone with an uplink keeps both standbys. One without has no slot for that, and prefers the fast one.
- **Test:** `StandbyChoiceTest`, `GatewayTest.PhoneWithoutAnUplinkPrefersAFastStandbyOnAnotherTower`, and
  `test_call_uses_the_fast_crewmate_beside_a_slow_wifi`.
- **Cost:** A second standby, or a solicitation every 8 s while the only one is slow. If both gateways of a phone without an
  uplink share a tower but no address, its failure needs a new gateway (known-7).
