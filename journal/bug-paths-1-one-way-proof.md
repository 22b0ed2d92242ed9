# paths-1: ciphertext reached an address's new owner while the phone still sent from that address

- **Found by:** a tester (a model) saw 1.18 s once. The paths fixer (a model) found this cause by reading the relay, and
  showed it on the real programs. Forty runs with a 0.3 s outage and a NAT that changed its address stayed within 310 ms,
  so it is not certain that the tester's run had this cause.
- **Symptom:** Packets for a public address went to another host, while the phone's own still left from it and the phone
  talked. Frames reached that host through all three relays for the 8 s that were watched.
- **Cause:** A relay took any proof from the last 150 ms as recent, although its cookie could be 60 s old and so showed
  nothing about reception. Each urgent frame of the phone made the sender try the relays again on that condition.
- **Fix:** Only the first proof with a cookie is recent, so a phone that receives nothing has one such proof per relay. A
  proof request brings a new cookie, in case the last answer was lost. A proof with a cookie from before such a request
  counts from the request, since the phone has not received that.
- **Test:** `RelayServerTest.ProofThatRepeatsACookieIsNotRecent`, `ProofWithoutTheCookieOfAnEarlierRequestIsNotRecent` and
  `ConnectionLeaseTest.FramesToANewOwnerStopAlthoughThePeerStillSendsFromTheAddress`.
- **Cost:** A proof request has 7 more bytes. After an outage, media can resume one round trip later.
- **Remainder:** If that one proof comes before the relay has asked for any, as when the phone starts to talk within the
  300 ms, the relay forwards for another 150 ms; 440 ms in all were measured.
  Accepting only cookies from the last 300 ms closes that, but the proofs that a phone sends on suspicion then no longer
  count. Failovers took a round trip longer, seeds 219 and 1000059 missed the 300 ms, and it was undone.
- **Fix of the remainder:** That same limit, judged by counts instead of fixed seeds. Of 4,716 seeds, 100 failed without it and 98 with it.
  `tests/lab/test_takeover_while_peer_sends.py` measured 440 ms before, and now at most its limit of 330.
- **Its cost:** Applied to every proof, it lets none count where the RTT to the relay exceeds 300 ms. In the case of
  `GatewayTest.SteadyOverloadByClientsDoesNotInterruptItsOwnCall`, the gateway's call lost 116 frames in 32 runs instead of 13. If a proof
  that returns a requested cookie counts on any RTT, it loses 71.
