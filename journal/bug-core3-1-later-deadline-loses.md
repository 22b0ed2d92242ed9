# A pair's later and shorter deadline lost

- **Found by:** The third core tester (a model).
- **Symptom:** A member that had set 100 ms got frames after up to 487 ms.
- **Cause:** One revision counter per pair cannot tell concurrent changes from consecutive ones. Unacknowledged changes
  each raised it, `remove_member` discarded it, and any change counted as older than a member not yet heard of.
- **Fix:** Each end sends its own last change with the number of the other's that it knew then (`PairDeadline`). A change
  precedes a member only if it is older than that member's session. The state outlives a removal.
- **Test:** `GroupOutageTest.ChangeInAnOutageCountsAgainstAMemberThatJoinedInIt`,
  `ChangeCountsAgainstAJoinerWhoseFirstUpdateIsDelayed`,
  `ChangeAppliesToAMemberThatIsRemovedMeanwhile`, `ChangesBeforeTheHoldIsReportedAreConcurrentToo`.
- **Cost:** 9 bytes in a call's first update, and 12 for a change. A longer deadline reaches a joiner up to one round trip later.
