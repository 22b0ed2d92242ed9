# ops11-4: The database's preallocation filled the disk, so a phone forgot a revocation

- **Found by:** An independent test of the operator's tools.
- **Symptom:** A phone that started with 2.6 MB free had no free byte afterwards, so it could not store a revocation, and accepted the revoked phone after a restart.
- **Cause:** A preallocation took the last blocks, and kept them even if it failed. And only transfers could use the reserve, so any full disk had that effect.
- **Fix:** A preallocation writes 256 KiB more and truncates them, and a failed one is undone. On a full disk, the revocations and the pool map
  may take the whole reserve in `transfers/`, and the departures from groups half of it.
- **Cost:** With less than about 3.4 MiB free at the start, the database has its reserve but not all of its preallocation.
- **Remains:** There is no reserve to take if it never fitted, is used up, or is in another `record_directory`. The write is then repeated, with a warning.
- **Test:** `PreallocationTest.LeavesSpaceForOtherFiles`, and `tests/known_issues/test_revocation_on_full_disk.py`.
