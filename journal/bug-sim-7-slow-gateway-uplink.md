# sim-7: a gateway kept a slow uplink

- **Found by:** the simulator tester (a model).
- **Symptom:** The client lost every frame although a fast uplink had returned (fuzz seed 823825).
- **Cause:** `assign_uplink` kept the previous uplink whatever its delay.
- **Fix:** An uplink above 100 ms of RTT ranks last if another is 40 ms faster. The choice among gateways
  still ignores delay.
- **Test:** `UplinkForwarderTest.LeavesAnUplinkOnlyIfItIsTooSlowForVoice`.
- **Cost:** None.
