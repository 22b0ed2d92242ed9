# fix7-2: a client's steady overload silenced its gateway's own call (partly open)

- **Found by:** the tester of the path fixes (a model).
- **Symptom:** On a 400 kbit/s uplink with a client that sent 900-byte frames, the gateway's call had gaps of 0.6 to 5 s,
  repeatedly.
- **Cause:** The limit grew until the overload returned, and the gateway's own call refused its talkspurt for a queue that
  was still too short for the limiter. The refusal then counted as 5 s of silence, which lifted the limit.
- **Fix:** After a cut, the limit falls with each decrease of the uplink's budget. It lasts for 10 s of silence.
- **Test:** `GatewayTest.SteadyOverloadByClientsDoesNotInterruptItsOwnCall`.
- **Cost:** Overloading clients lose more frames: in the worst simulated case, 97% instead of 80%.
- **The start of an overload** cost 1 to 7 s, because the first cut needed a round trip through the full queue. A queue during a
  surge now causes a provisional cut, which a measurement confirms or undoes. Checks above the lowest limit cause cuts too.
  With nine clients that start on 400 kbit/s, the longest gap of 16 simulated runs fell from 1,540 to 600 ms, and on 150 kbit/s
  from 9,860 to 1,340 ms (`GatewayTest.SuddenOverloadByClientsInterruptsItsOwnCallForLessThanASecond`).
  A false provisional cut can cost a client a few frames, and after a true one a client with a bitrate range recovers later.
- **Remainder:** The queue still has to drain: the gap is 0.6 to 1.2 s on the real programs. In the simulator, an uplink that
  has almost no room beside the gateway's call, or that suddenly slows down, still causes some refusals of 5 s.
  `tests/known_issues/test_client_overloads_gateway.py` allows 500 ms, and is expected to fail.
