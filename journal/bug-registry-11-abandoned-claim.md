# An abandoned claim erased a later update

- **Found by:** the registry tester (a model)
- **How it showed:** After a partition, lookups returned a higher version with no address.
- **Cause:** After a refused claim, the device counted the next generation from that claim, which no quorum had.
- **Fix:** It counts from what a quorum has stored.
- **Test:** `CounterexampleTest.ClaimsThatReachOnlyOneServerDoNotOutrankLaterUpdate` and `model/claim.pml`. The random test now drops claims too, but its 24 seeds do not find this bug.
- **Cost:** Nothing measurable.
