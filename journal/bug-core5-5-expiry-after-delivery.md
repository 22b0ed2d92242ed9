# core5-5: a delivered file expired at the sender, and sending it again made a second copy

- **Found by:** the tester of the core (a model).
- **Symptom:** The receiver was killed before it reported deliveries, and stayed off beyond the expiry.
- **Cause:** An expiry removed the record without regard to `may_be_delivered`. So did `revoked` and `unknown_peer` without acknowledged bytes.
- **Fix:** Such a file becomes suspended, and its record lasts as long as that of a delivery. The message says that it may have been delivered.
- **Test:** `RecordLifecycleTest.*UnreportedDelivery*` and `*UnknownResult*`.
- **Streams:** After `expired`, a name must open a new stream, so no record could prevent the second copy. A finished stream
  that may be delivered therefore does not expire. Tests: `RecordLifecycleTest.StreamWithAnUnreportedDelivery*` and
  `tests/known_issues/test_files_expired_stream_repeats.py`.
- **Cost:** If the receiver never returns, such a stream keeps its spool, and the sender retries, until it is cancelled.
