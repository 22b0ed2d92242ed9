# files-6: durable abort

- **Found by:** the transfers tester (a model).
- **Symptom:** A sender's cancellation never reached the receiver, which kept the partial file.
- **Cause:** The abort lived in memory for 3 s.
- **Fix:** The record stays in phase 5 until the receiver confirms the abort, which it does once
  that is durable. The `cancelled` event follows the sender's sync.
- **Test:** `SenderStorageTest.CancellationReachesTheReceiverAfterAnOutageAndARestart`,
  `CancellationIsDurableWhenItIsReported`.
- **Cost:** One unsynced record write at the first offer. Every Endpoint tries to reach a peer that
  has an untold abort.
