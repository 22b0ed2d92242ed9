# api4-4: gateways that had become too slow were never replaced

- **Found by:** the fourth API tester (a model).
- **Symptom:** A call stayed silent beside a crewmate with a fast Wi-Fi.
- **Cause:** Every confirmed gateway counted as a route, and offers did not show their delay.
- **Fix:** An offer says whether its uplink is slow. A phone with a call replaces a gateway whose sustained RTT exceeds
  140 ms.
- **Test:** `GatewayTest.CallLeavesGatewaysThatHaveBecomeTooSlow`.
- **Cost:** One bit of an offer, and a solicitation every 8 s while a call has a slow gateway.
