# The deadline of a joiner's pairs depended on the order of names

- **Found by:** The second core tester (a model).
- **Symptom:** After the owner's `set_deadline`, a member that was told 110 ms got frames after 180 ms.
- **Cause:** Invitations state the owner's current deadline, and the member that opens a pair's call imposed its own.
- **Fix:** A pair starts with the shorter deadline of its two invitations.
- **Test:** `GroupOutageTest.PairStartsWithTheShorterDeadlineOfItsInvitations`.
- **Cost:** None.
