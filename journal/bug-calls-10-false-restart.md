# `peer_restarted` although nothing had restarted

- **Found by:** The calls tester (a model).
- **Symptom:** It followed an outage of 35 to 39 s, or a hang-up and a failed redial during a shorter one.
- **Cause:** A reset or a new handshake always counted as a restart, and a failed redial dropped the keys with the
  unacknowledged hang-up.
- **Fix:** Both carry an id that is random for each start of the Endpoint. With the known id, the reason is
  `hold_expired`. A failed call keeps the keys until the peer has been unheard for a whole hold.
- **Test:** `CloseReasonTest.ResetAfterThePeersHoldIsNoRestart`, `HandshakeAfterThePeersHoldIsNoRestart` and
  `HangUpSurvivesFailedRedials`.
- **Cost:** Four bytes in each handshake message and reset.
