# ci-6: the test of a gateway's priority rejected a call that lost nothing

- **Found by:** CI, in one run of `test_gateway_puts_its_own_voice_first`.
- **Symptom:** The gateway's call had all frames on time, and its clients 0.94, 1.0 and 0.096 of theirs.
- **Cause:** The test required every client to lose a frame, which no promise says. One client had taken nearly the whole loss.
- **Fix:** A tie passes only if the gateway loses no frame and some client loses most. That accepts results which the former assertion rejected.
  The gateway's call must now have 0.9 of its frames on time, instead of 0.8.
- **Remains:** Of 60 runs on a saturated machine, one had such a tie, and in two the gateway lost more than a client (0.144 and 0.984 on time).
  They were not traced; fix7-2 has the same trigger.
