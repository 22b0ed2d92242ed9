# core8-3: the library queues a transfer to its own device

- **Found by:** the core tester (a model).
- **Symptom:** `send_file` and `open_stream` accepted the device's own name, and the transfer waited as for an
  offline peer. `open_call` and the daemon refuse that name.
- **Cause:** `validate_submission` checked only the syntax of the name.
- **Fix:** It calls `PeerConnector::validate_peer_name`, the check that calls use, and returns `kInvalidArgument`.
- **Test:** `tests/known_issues/test_files_transfer_to_own_device.py`.
- **Unchanged:** Such a transfer that is already stored waits until it is cancelled or expires.
