# api4-12: a standby stayed on the client's own backhaul

- **Found by:** the fourth API tester (a model).
- **Symptom:** After a 1 s outage of the gateway's LTE, the loss of the shared backhaul cost 740 ms.
- **Cause:** The gateway kept the previous uplink in preference to the one that the client had chosen.
- **Fix:** In a pause of 1 s, a client returns to the kind that it chose, once that has worked for 10 s.
- **Test:** `GatewayTest.StandbyReturnsToItsIndependentUplinkAfterAnOutage`.
- **Cost:** One more rebinding of the standby.
