# A declined call rang again and connected

- **Found by:** The calls tester (a model).
- **Symptom:** The callee's uplink was down while it declined, and its own call timed out.
- **Cause:** The timeout dropped the keys with the unacknowledged decline, and the next handshake offered the call as a
  new one. The expiry of a hold did the same.
- **Fix:** A timeout keeps the keys until the peer's hold must have expired. Each call has a token that survives a
  handshake, and the callee remembers unacknowledged closures for 60 s after it has lost the keys.
- **Test:** `CloseReasonTest.DeclineSurvivesTheTimeoutOfTheCalleesOwnCall` and `DeclineSurvivesTheExpiryOfTheHold`.
- **Cost:** Four bytes in each offer.
