# core2-3: cancelling a submission of a delivered file reported `cancelled`

- **Found by:** a tester of the core (a model).
- **Symptom:** One id got a completion and then `cancelled`, although the online receiver had the file.
- **Cause:** That case had a path of its own, which did not ask the receiver.
- **Fix:** It is cancelled like any transfer that may be delivered.
- **Test:** `SenderStorageTest.CancellingASubmissionOfADeliveredFileAsksTheReceiver`.
- **Cost:** If the receiver does not answer, the sender forgets the delivery.
