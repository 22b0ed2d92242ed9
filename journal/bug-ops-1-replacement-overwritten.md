# A lost phone overwrote the record of its replacement

- **Found by:** the operator-tools tester (a model)
- **How it showed:** Once the revocation arrived, lookups said that the new phone was revoked.
- **Cause:** The last writer won. A higher serial alone does not prove a replacement, because a restored directory can enroll a name again with a lower one.
- **Fix:** A replacement's certificate names the serials that it replaces, and servers refuse their writes. For older certificates, servers refuse a serial that they have seen replaced, and a phone registers again when the pool reaches the epoch of its enrollment.
- **Test:** `ReplacementTest`, `ClientTest.ReplacedDeviceDoesNotOverwriteItsReplacementBeforeItsRevocationArrives`, `FleetDirectoryTest.ReplacementNamesItsPredecessors`.
- **Cost:** A replacement's certificate has 7 to 27 more bytes, and release 0.1.0 cannot read it.
