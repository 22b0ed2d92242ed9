# gateway5-1: a talking gateway took jitter for a queue

- **Found by:** the gateway fixer (a model), in the simulator, while checking the fix of fix7-2 for false cuts.
- **Symptom:** On an idle uplink with 45 ms of jitter, a client lost 38% of its frames and the gateway none.
- **Cause:** One slow round trip to a relay cut the forwarded rate by 40%.
- **Fix:** That round trip does not count if the gateway's later frames met no queue.
- **Test:** `GatewayTest.TalkingGatewayDoesNotTakeJitterForAQueue`.
