# api3-5: an unanswered cancellation forgot a known delivery

- **Found by:** a tester of the libraries (a model).
- **Symptom:** Repeating the `send` made a second copy.
- **Cause:** Cancelling a submission turned the completed record into a failed one.
- **Fix:** The record stays completed until the receiver denies the delivery.
- **Test:** `SenderStorageTest.UnansweredCancellationKeepsTheRecordOfADelivery`.
- **Cost:** None.
