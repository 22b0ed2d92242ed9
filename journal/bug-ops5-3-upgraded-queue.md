# ops5-3: files that release 0.2.0 had queued misbehaved after the upgrade

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** Sending an edited file failed with `source_changed`, delivered records never retired, and `cancel` spoke of a last byte that was never sent.
- **Cause:** A record without a trailer says neither whether it was offered nor whether `send` submitted it.
- **Fix:** The Endpoint of a command treats such a file as self-confirming (`TransferSettings::uses_queue_file`). Another version
  replaces one without acknowledged bytes, under a new id. The message of `peer_unreachable` no longer claims a last byte.
- **Test:** `RecordLifecycleTest.*WithoutTrailer`.
- **Remains:** While the receiver is offline, `cancel` stops such a file but exits with 1. The record of a small file that was
  delivered without an answer has the same fields, so "Cancelled" could be false
  (`tests/known_issues/test_files_cancel_after_upgrade.py`).
- **A limit:** No migration can add what the record lacks. In the fixture, 70% of 3 MB is acknowledged and the rest fits the window, so the
  receiver may have the file, and exit status 0 would claim more than is known. Exempting files that are several windows from their end was
  rejected on paper: 0.2.0 kept sending when a save failed. `test_cancellation_while_the_receiver_is_offline_claims_only_what_is_stored`
  replaces the expected failure.
