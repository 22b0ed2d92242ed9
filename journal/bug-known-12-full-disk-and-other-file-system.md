# known-12: full disk and other file system

- **Found by:** a review of the promises (a model).
- **Symptom:** A sender with a full disk could not resume after a restart, and a receive directory
  on another file system restarted the file.
- **Cause:** A failed save was never repeated, the transfer's id existed only in its record, and a
  partial file was only renamed.
- **Fix:** Saves are repeated every 3 s and at close, `sync_transfers` reports the failure, and the
  partial file is copied. A spare file of 256 KiB is deleted to make room for records. Beyond that, the
  name of an empty file holds the id, so that sending again resumes.
- **Remainder:** With no spare space and no free inode, the sender can store nothing. Finding the partial
  file by its name instead would confuse two transfers of one name.
- **Failed attempt:** Withholding the final digest until the id is stored prevents the delivery that could repeat, but such a
  sender then delivers nothing, which the guarantees forbid. It was undone.
- **Test:** `SenderStorageTest.StoresTheQueueOnceTheDiskHasSpace`, `ResumesAfterARestartWithAFullDisk`,
  `ReservedSpaceStoresTheQueueOnAFullDisk`, `test_up_resumes_a_file_that_was_sent_from_a_full_disk`,
  `ReceiverStorageTest.PartialFileFollowsTheDirectoryThroughAPowerLossAtEveryOperation`.
- **Cost:** 256 KiB in each state directory.
- **Fixed in 0.4.0:** The guarantee is withdrawn: a submission that cannot be stored fails. A reserve replaces the markers ([transfer-database.md](transfer-database.md)).
