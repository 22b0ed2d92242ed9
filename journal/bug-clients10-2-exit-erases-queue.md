# clients10-2: An Endpoint that closed during `exit` erased all stored transfers

- **Found by:** An independent test of the clients.
- **Symptom:** After a program with a global Endpoint had ended, the database was empty.
- **Cause:** Two SQL texts were function-local statics, which `exit` destroys before such a global. The resulting syntax error counted
  as damage, and the rebuild found no row.
- **Fix:** The texts are never destroyed. Only errors that a damaged file can cause count as damage, and a running Endpoint repairs
  from memory.
- **Cost:** None.
- **Test:** `tests/known_issues/test_static_endpoint_erases_queue.py`; `InvalidStatementIsNoDamage` in
  `tests/transfer/database_repair_test.cc`.
