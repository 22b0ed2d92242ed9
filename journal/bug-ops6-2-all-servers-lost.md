# A pool whose servers were all gone could not be rebuilt

- **Found by:** the operator tools tester (a model)
- **How it showed:** `pool remove --lost` said that no server would remain, although new ones ran.
- **Cause:** A pending server joined only after it had recovered from the old ones.
- **Fix:** If all others are lost, the pending servers join in the same map.
- **Test:** `MembershipTest.PendingServersReplacePoolWhoseServersAreAllLost`.
- **Cost:** None measured.
