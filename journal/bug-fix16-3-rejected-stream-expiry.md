# fix16-3: a finished stream that the receiver had rejected never expired

- **Found by:** The tester of the transfer fixes (a model).
- **Symptom:** After `size_limit_exceeded`, it stayed `suspended` with its spool.
- **Cause:** Its last byte had left before the rejection arrived, so its result counted as unknown.
- **Fix:** A stream that is suspended by a refusal or a limit of the receiver expires. After `disk_full`,
  `receiver_io_error` and `revoked` it may have been delivered, so it stays.
- **Test:** `RecordLifecycleTest.StreamThatIsRejectedAfterItsLastByteExpires`.
