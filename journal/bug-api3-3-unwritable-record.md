# api3-3: "Cancelled" for a file that was delivered from a read-only disk

- **Found by:** a tester of the libraries (a model).
- **Symptom:** After a restart, `cancel` reported a delivered file as cancelled.
- **Cause:** The record still said "never offered", so the sender did not ask the receiver.
- **Fix:** It asks about every record of an earlier run. That leaves an unreachable receiver: the record then equals that of a file
  that was never sent. Only refusing to deliver from a read-only or full disk would close that.
- **Test:** `SenderStorageTest.CancellationFindsADeliveryFromAReadOnlyDisk`; for the remainder, `tests/known_issues/test_files_cancel_after_read_only_disk.py`.
- **Cost:** With an offline receiver, such a cancellation takes 3 s.
