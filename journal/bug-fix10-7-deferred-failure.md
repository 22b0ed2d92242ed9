# fix10-7: a deferred failure was not sent to the receiver

- **Found by:** the tester of the transfer fixes (a model).
- **Symptom:** The receiver showed the transfer as active, and `send` of the edited file failed with `source_changed`.
- **Cause:** The fix of api5-2 returned before it queued the abort, and kept no note of the change.
- **Fix:** It queues the abort. Another version replaces a file whose `source_changed` was deferred.
- **Test:** `RecordLifecycleTest.DeferredFailureReachesTheReceiverAndTheEditedFileStarts`.
