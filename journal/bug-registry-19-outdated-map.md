# Servers adopted a map that undid a completed addition

- **Found by:** the registry tester (a model)
- **How it showed:** After a restore and `pool sync`, added servers were pending again and had deleted their records.
- **Cause:** `is_successor_of` compared states only for lost servers, and could not tell a cancelled addition from a removal after a handoff.
- **Fix:** States only move forward. A map also lists the hashes of its last 16 placements, and must have the server's current one.
- **Test:** `MembershipTest.MapOfBackupFromAnyStepOfAChangeDoesNotSucceedLaterSteps`, the random test with operator faults, and `WEAK_ADOPT_OUTDATED_MAP` in the model.
- **Cost:** About 20 bytes of map per change of servers, for the last 8. Release 0.1.0 cannot read a map that has the history.
