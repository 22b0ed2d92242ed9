# A member that hung up in an outage was put back into the call

- **Found by:** The groups tester (a model).
- **Symptom:** It got a new incoming call, with no `add_member`, after a long outage or after its restart.
- **Cause:** The hang-up was lost with the connection, and the owner's redial looked like a new invitation.
- **Fix:** Invitations have a number that only `add_member` raises. A device stores its last 1,024 departures in its state
  directory, and closes their redials. Members that have left also no longer count towards the limit of 64.
- **Test:** `GroupOutageTest.MemberThatLeftBeyondTheHoldReturnsOnlyWhenAdded`, `MemberThatLeftInAnOutageStaysOutAfterItsRestart`,
  `MemberThatLeftReturnsIfAddedDuringItsOutage` and `MembersThatLeftDoNotCountTowardsTheLimit`.
- **Cost:** One byte in an invitation. A member's `close` or `decline` waits for one synced write, for at most 250 ms.
