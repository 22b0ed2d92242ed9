# known-12: full disk and other file system

- **Found by:** a review of the promises (a model).
- **Symptom:** A sender with a full disk could not resume after a restart, and a receive directory
  on another file system restarted the file.
- **Cause:** A failed save was never repeated, and a partial file was only renamed.
- **Fix:** Saves are repeated every 3 s and at close, `sync_transfers` reports the failure, and the
  partial file is copied. A restart while the disk is still full still forgets a new transfer.
- **Test:** `SenderStorageTest.StoresTheQueueOnceTheDiskHasSpace`,
  `ReceiverStorageTest.PartialFileFollowsTheDirectoryThroughAPowerLossAtEveryOperation`.
- **Cost:** None.
