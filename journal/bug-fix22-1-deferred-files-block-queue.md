# fix22-1: 32 files that awaited a mount blocked every new transfer to their peer

- **Found by:** A tester of the transfer fixes (a model).
- **Symptom:** After the receiver's card was removed during a directory's transfer, a new `send` made no progress.
- **Cause:** The fix of files8-1 defers the offers of such files, and they kept all 32 slots of `PeerSender`.
- **Tried and undone:** Up to four extra slots for deferred offers let the whole queue pass them. Its files were then stored below
  the mount point (fix27-1) or refused (fix27-3), which is worse than the wait.
- **Rejected on paper:** Rotating the queue offers all of it, reorders it, and takes 10 minutes to pass 5,000 files. One probe for each
  directory makes a large tree on a missing card a constant stream of offers. Passing after any deferral brings fix27-3 back.
- **Fix:** The rejection says whether a mount is missing. Such a file then gives its slot to a queued transfer with another first directory, and
  returns to the front of the queue. One file of each first directory keeps its slot and its offers.
- **Remains:** Files below one first directory share the wait once 32 of them wait, and so do all transfers once 32 first directories wait.
- **Test:** `MountedSubdirectoryTest.FilesThatWaitForTheMountBlockNoOthers`, `QueueBehindPartialFilesTest` and
  `test_file_for_another_directory_runs_after_the_card_is_removed`.
