# core5-5: a delivered file expired at the sender, and sending it again made a second copy

- **Found by:** the tester of the core (a model).
- **Symptom:** The receiver was killed before it reported deliveries, and stayed off beyond the expiry.
- **Cause:** An expiry removed the record without regard to `may_be_delivered`. So did `revoked` and `unknown_peer` without acknowledged bytes.
- **Fix:** Such a file becomes suspended, and its record lasts as long as that of a delivery. The message says that it may have been delivered.
- **Test:** `RecordLifecycleTest.*UnreportedDelivery*` and `*UnknownResult*`.
- **Remains:** An expired stream is still forgotten, because opening its name again must start a new stream.
  Its message says that it may have been delivered (`TransferErrorTest`). `tests/known_issues/test_files_expired_stream_repeats.py`
  shows the second copy.
