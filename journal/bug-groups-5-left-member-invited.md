# A member that hung up in a long outage was put back into the call

- **Found by:** The groups tester (a model).
- **Symptom:** It got a new incoming call, with no `add_member`.
- **Cause:** The hang-up was lost with the connection, and the owner's redial looked like a new invitation.
- **Fix:** Invitations have a number that only `add_member` raises. A device remembers its last 1,024 departures, in
  memory, and closes their redials. A member that restarts before the owner has learned of its hang-up is still invited
  again. Members that have left also no longer count towards the limit of 64.
- **Test:** `GroupOutageTest.MemberThatLeftBeyondTheHoldReturnsOnlyWhenAdded`,
  `MemberThatLeftReturnsIfAddedDuringItsOutage` and `MembersThatLeftDoNotCountTowardsTheLimit`.
- **Cost:** One byte in an invitation.
