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
- **Unchanged:** A cancelled transfer that the receiver stores counts against the sender's quota of transfers.
  Otherwise one sender could fill the receiver's table. The list of limits had omitted that.
