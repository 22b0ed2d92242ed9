# A revocation did not spread if its backup lacked only a change of servers

- **Found by:** the tester of the operator fixes (a model)
- **How it showed:** A neighbor with the newer map kept answering the lost phone.
- **Cause:** The newer map added no revocation, so the phone kept no second map, and its beacons showed no conflict.
- **Fix:** It also keeps a newer map that lacks its own revocations.
- **Test:** `DeviceMapTest.ConflictingMapOfNeighborIsKeptWithoutNewRevocations`.
- **Cost:** None measured.
