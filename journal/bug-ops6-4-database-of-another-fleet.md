# In a new fleet on the same machines, some phones never registered

- **Found by:** the operator tools tester (a model)
- **How it showed:** 5 of 10 names that the old fleet had replaced got no registration.
- **Cause:** Servers loaded the old fleet's records, and compared the serials of two fleets.
- **Fix:** They skip the batches that follow a map of another authority.
- **Test:** `MembershipTest.ServersIgnoreRecordsOfAnotherFleetOnTheirDisks`.
- **Cost:** None measured.
