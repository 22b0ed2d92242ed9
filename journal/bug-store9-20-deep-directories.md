# store9-20: Files in deep directories exhausted the receiver's descriptors

- **Found by:** An independent test of the transfer store.
- **Symptom:** 64 files below 60 directories failed with "Too many open files".
- **Cause:** Each delivery kept every component of its path open.
- **Fix:** A `DirectoryChain` keeps the first and the last directory, mount points, and those that its caller needs: the ones with an identity,
  or with a hidden file of the transfer. Opening the others again later was rejected, because the open directories must decide whether a mount is present (store9-9).
- **Cost:** Four `stat` calls for each inner component when a transfer resumes or is cleaned up.
- **Test:** `PosixStorageTest.DeepDirectoryNeedsFewDescriptors`, `FindsThePartialFileInAFormerMountPoint`, and
  `tests/known_issues/test_deep_names_exhaust_descriptors.py`.
