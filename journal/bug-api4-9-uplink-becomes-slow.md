# api4-9: a gateway kept its client on an uplink that became slow

- **Found by:** the fourth API tester (a model).
- **Symptom:** The call was silent for about 40 s beside an idle LTE.
- **Cause:** A gateway without a session measured every 20 to 25 s, and used the RTT without queues, which rises slowly.
- **Fix:** It measures its uplinks while a client has voice, and compares their sustained RTTs. The gap was then 3.4 s
  in one run.
- **Test:** `GatewayTest.MovesItsClientOffAnUplinkThatBecomesSlow`.
- **Cost:** Three proofs per uplink every 1.5 s on a gateway with several uplinks, while a client has voice.
