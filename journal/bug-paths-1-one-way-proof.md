# paths-1: ciphertext reached an address's new owner while the phone still sent from that address

- **Found by:** a tester (a model) saw 1.18 s once. The paths fixer (a model) found this cause by reading the relay, and
  showed it on the real programs. Forty runs with a 0.3 s outage and a NAT that changed its address stayed within 310 ms,
  so it is not certain that the tester's run had this cause.
- **Symptom:** Packets for a public address went to another host, while the phone's own still left from it and the phone
  talked. Frames reached that host through all three relays for the 8 s that were watched.
- **Cause:** A relay took any proof from the last 150 ms as recent, although its cookie could be 60 s old and so showed
  nothing about reception. Each urgent frame of the phone made the sender try the relays again on that condition.
- **Fix:** A recent proof needs a cookie from the last 300 ms, and a proof request brings one. The span was then 281 ms.
- **Test:** `RelayServerTest.ProofWithAnOldCookieIsNotRecent` and
  `ConnectionLeaseTest.FramesToANewOwnerStopAlthoughThePeerStillSendsFromTheAddress`.
- **Cost:** A proof request has 7 more bytes. A periodic proof no longer saves such media the round trip to the relay, and a
  link with an RTT above 300 ms to the relay waits for the sender's own challenge.
