# A partial map download blocked later maps

- **Found by:** the operator-tools tester (a model)
- **How it showed:** After an interrupted delivery and a restore, no revocation reached the servers.
- **Cause:** A download ignored chunks of a lower epoch or of another size for ever.
- **Fix:** A chunk of another map restarts a download, and a server keeps one download per epoch.
- **Test:** `DeviceMapTest.PartialDownloadOfHigherEpochDoesNotBlockAnotherMap`.
- **Cost:** Nothing measurable.
