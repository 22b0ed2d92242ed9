# fix7-2: a client's steady overload silenced its gateway's own call (partly open)

- **Found by:** the tester of the path fixes (a model).
- **Symptom:** On a 400 kbit/s uplink with a client that sent 900-byte frames, the gateway's call had gaps of 0.6 to 5 s,
  repeatedly.
- **Cause:** The limit grew until the overload returned, and the gateway's own call refused its talkspurt for a queue that
  was still too short for the limiter. The refusal then counted as 5 s of silence, which lifted the limit.
- **Fix:** After a cut, the limit falls with each decrease of the uplink's budget. It lasts for 10 s of silence.
- **Test:** `GatewayTest.SteadyOverloadByClientsDoesNotInterruptItsOwnCall`.
- **Cost:** Overloading clients lose more frames: in the worst simulated case, 97% instead of 80%.
- **Remainder:** The start of an overload still costs the gateway 1 to 7 s of audio, because the first cut needs a round trip
  through the full queue. One of 15 simulated minutes had a later refusal, with nine clients on 150 kbit/s.
  On that uplink, the checks of nine clients can also keep the call silent, because only media causes a cut (fix11-4).
  `tests/known_issues/test_client_overloads_gateway.py` includes the start, and is expected to fail.
