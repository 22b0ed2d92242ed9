# A lagging server restarted a phone's map download

- **Found by:** the tester of the pool's fixes (a model)
- **How it showed:** With 10% loss and one server an epoch behind, a phone lacked a large map after 40 s.
- **Cause:** Any chunk of another map restarted the download, and each retry goes to another server.
- **Fix:** A device keeps the progress of each epoch.
- **Test:** `LargeMapTest.ChunksOfLaggingServerDoNotRestartDownload`.
- **Cost:** Nothing measurable.
