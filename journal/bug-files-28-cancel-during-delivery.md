# files-28: cancel during delivery

- **Found by:** the transfers tester (a model).
- **Symptom:** `cancel` succeeded for files that were then delivered, or that an unreachable receiver had.
- **Cause:** The receiver answered a cancellation before the final write that preceded it had run. The
  sender reported `cancelled` after 3 s without an answer.
- **Fix:** The receiver refuses with `kClosed` once that write is queued. It cannot deliver without the
  final digest, which the sender now releases only after its last byte and after it has synced the flag
  `may_be_delivered`. With that flag and no answer, the reason is `peer_unreachable`. See also filesfix-4.
- **Test:** `ReceiverStorageTest.CancelledFileIsNeverDelivered`,
  `SenderStorageTest.CancellationDuringAnOutageNeverClaimsADeliveredFile`,
  `test_cancel_does_not_claim_a_file_that_the_receiver_may_have`.
- **Cost:** One more sync per transfer at the sender.
