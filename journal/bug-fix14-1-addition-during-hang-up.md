# fix14-1: `add_member` did nothing within one deadline after the member's hang-up

- **Found by:** The tester of the rate and relay fixes (a model).
- **Symptom:** `add_member` succeeded, and the member was never invited.
- **Cause:** A call stays open for its last frames, since core5-4 also for a silent member, and its member counted as present.
- **Fix:** An addition during that time gets a new invitation number, which the closure then dials.
- **Test:** `FanOutTest.MemberThatIsAddedWhileItsHangUpIsPendingIsInvitedAgain`.
