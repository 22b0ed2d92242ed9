# limits-17: one replayed beacon stopped discovery

- **Found by:** the limits tester (a model).
- **Symptom:** Serverless calls failed on the whole link.
- **Cause:** Each copy was charged to the multicast and receive budgets.
- **Fix:** A beacon has a nonce, and a repeat among the last 1,024 is dropped and counted before any budget.
- **Test:** `BeaconClientTest.ReplayedBeaconsAreCountedAndLeaveTheBudgetsAlone`.
- **Cost:** Four more bytes in a beacon.
