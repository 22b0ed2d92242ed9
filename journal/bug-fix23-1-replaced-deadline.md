# fix23-1: a deadline that its own end had replaced stayed in force

- **Found by:** the tester of the call fixes (a model).
- **Symptom:** While bob's uplink was down, he set 400 ms, and alice 40 ms and then 300 ms. Afterwards 40 ms applied, and the call was silent.
- **Cause:** Bob merged the first two changes under a new revision. That merge counted as his own change, and outranked alice's second.
- **Fix:** A merge has the revision that directly follows its request, so it outranks no other change. It is always computed from
  the two applications' last values.
- **Test:** `CallTableTest.DeadlineChangesConvergeUnderLossDuplicationAndReordering` compares both ends with the documented rule
  in seeded runs. Also `tests/known_issues/test_superseded_deadline.py`.
- **Cost:** One more call list at the first change after a merge. The format is unchanged.
- **Limit:** With a peer of an earlier release, the longer of concurrent changes can win.
