# tops-4: The database's preallocation filled the disk

- **Found by:** An independent test of the operator's tools.
- **Symptom:** A phone that started with 2.6 MB free had no free byte afterwards, so it could not store a revocation, and accepted the revoked phone after a restart.
- **Cause:** A preallocation took the last blocks, and kept them even if it failed.
- **Fix:** It writes 256 KiB more and truncates them, and a failed one is undone.
- **Cost:** With less than about 3.4 MiB free at the start, the database has its reserve but not all of its preallocation.
- **Remains:** A disk that other files or the reserve have filled still cannot store a revocation, as in release 0.4.0.
- **Test:** `PreallocationTest.LeavesSpaceForOtherFiles`.
