# fix25-1: a changed file got the completion of its earlier version's comparison

- **Found by:** A tester of the transfer fixes (a model).
- **Symptom:** A delivered, unconfirmed file was changed and submitted while an earlier submission compared it. It was reported as sent.
- **Cause:** A submission did not invalidate the running comparison.
- **Fix:** A comparison during which the file was submitted is repeated. If it is submitted during the repetition too, its size
  and time are checked after that submission.
- **Cost:** Such a comparison reads the file twice.
- **Remains:** An edit during the repetition that keeps size and time. Repeating without limit would never give a result
  to a program that submits its outbox frequently.
- **Test:** `SourceComparisonTest` in `tests/transfer/sender_storage_test.cc`, with an expected failure for what remains.
- **Fixed in 0.4.0:** Later submissions also compare the inode and the status change time ([transfer-database.md](transfer-database.md)). That test passes.
