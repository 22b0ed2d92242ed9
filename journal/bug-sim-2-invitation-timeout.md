# A connect timeout dropped keys that the peer had accepted

- **Found by:** A model that traced failing fuzz seeds of the simulator.
- **Symptom:** In seed 4323741 a member left the group with `peer_restarted` within the hold.
- **Cause:** The owner's timeout expired just after the handshake, and dropped the keys under which the member had
  joined.
- **Fix:** A timeout keeps the keys. A group's call does not time out while it has keys, because the member would take
  that for a hang-up; the member is reported as `disconnected` after 10 s instead.
- **Test:** `GroupInvitationTest.HandshakeJustBeforeTheConnectTimeoutKeepsTheInvitation`.
- **Cost:** With old keys to an unreachable member, the search runs for 39 s instead of 10 s, once.
