# store9-13: A cancellation that arrived during `send` was never reported

- **Found by:** An independent test of the transfer store.
- **Symptom:** The incoming transfer and its partial file vanished without an event.
- **Cause:** The Endpoint of `send` took the event, which deleted its row, and printed only failures of outgoing transfers.
- **Fix:** A temporary Endpoint leaves the final failure of an incoming transfer stored for the next usual one, unless it has cancelled
  that transfer itself.
- **Cost:** None.
- **Test:** `TemporaryReceiverLeavesTheSendersCancellationToTheUsualOne` in `tests/transfer/stored_event_test.cc`.
