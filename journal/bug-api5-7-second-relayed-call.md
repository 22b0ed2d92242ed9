# api5-7: a relayed call soon after another lost its first frames

- **Found by:** The API tester (a model), in the lab.
- **Symptom:** A call that followed another within about 4 s lost up to four frames on idle links.
- **Cause:** The first session of an idle connection needs new proofs. Nothing challenged a relay path for one, so the relay held the first frames for a round trip to the peer.
- **Fix:** The selected relay paths are challenged while the call is set up, as direct paths are.
- **Test:** `SuccessiveCallsTest.SecondRelayedCallLosesNoFrame`.
- **Cost:** Up to four checks at each end of such a call.
