# api7-5: cancelling a long queue stalls the receiver

- **Found by:** the clients tester (a model).
- **Symptom:** `cancel --peer` of a running queue made the receiver create thousands of partial files. Other
  senders waited for up to 41 s.
- **Cause:** Each cancellation freed a slot at once, so the next file was offered just before its own cancellation.
  Nothing limited these offers to the speed of the receiver's disk.
- **Fix:** An aborted transfer keeps its slot until the receiver confirms the abort, for at most 3 s. Unlike another
  order in the `cancel` command, that also covers applications that cancel their queue.
- **Test:** `CancellationTest.CancellingAQueueInOrderOffersNoFileBeforeAnAbortIsConfirmed`,
  `ConfirmedAbortsFreeTheirSlots`, `UnconfirmedAbortsFreeTheirSlotsAfterATimeout`.
- **Cost:** With all slots in use, the next transfer starts one round trip and the receiver's syncs later.
  A receiver that is not stalled also delivers more files while `cancel --peer` runs; each is a warning.
- **Measured:** With 10,000 small files on a loaded machine, two runs each: 4,108 and 4,422 partial files remained
  when `cancel` ended, now none. The receiver stored 9,044 and 8,826 cancelled transfers, now 790 and 2,399.
  It delivered 170 and 398 files after `cancel` had started, now 174 and 556; with 20,000 files, up to 9,046.
- **Unchanged:** A cancelled transfer that the receiver stores counts against the sender's quota of transfers.
  Otherwise one sender could fill the receiver's table. The list of limits had omitted that.
