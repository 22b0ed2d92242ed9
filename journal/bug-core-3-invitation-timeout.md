# An invitation's timeout closed the member's call and undid a decline

- **Found by:** The core tester (a model).
- **Symptom:** With the member's uplink down for 13 s, its group call closed with `peer_close` and rang again.
- **Cause:** The owner's connect timeout removed the invitation from its call list, which the member took for a hang-up.
- **Fix:** A group's call does not time out while the connection has keys, and a member closes the redials of an
  invitation that it has left.
- **Test:** `GroupInvitationTest.OutageBeyondTheConnectTimeoutKeepsTheCallAndTheDecline`.
- **Cost:** None measured.
