# A phone forgot a revocation

- **Found by:** the operator tester (a model)
- **How it showed:** A neighbor's map from a restored directory made a revoked phone trusted again.
- **Cause:** A device replaced its map with any of a higher epoch.
- **Fix:** A device honors the revocations of every authentic map that it has seen, and stores them in `revocations`. From a neighbor it adopts only a successor.
- **Test:** `DeviceMapTest.MapOfOutdatedDirectoryAddsRevocationsAndUndoesNone` and `CopiedMapsUndoNoRevocation`.
- **Cost:** One more file, of 4 bytes per revocation.
