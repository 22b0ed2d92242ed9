# bindings-1: C and Python programs could not learn whether a submission was stored

- **Found by:** the tester of the transfer fixes (a model).
- **Symptom:** With a failing disk, `send_file` and `close` succeeded, and the next start had no such transfer.
- **Cause:** Only the C++ API had `sync_transfers`.
- **Fix:** `roamlink_sync_transfers` and Python's `Endpoint.sync_transfers`.
- **Test:** `test_sync_transfers_tells_whether_a_submission_is_stored`.
- **Cost:** None.
