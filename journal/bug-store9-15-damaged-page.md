# store9-15, limit-13, limit-14: One damaged page lost stored transfers

- **Found by:** An independent test of the transfer store.
- **Symptom:** A damaged interior page lost 279 of 3,000 queued files, a leaf about ten, and the schema all. A damaged log silently
  undid up to 10 minutes. One flipped bit of `user_version` stopped all transfers.
- **Cause:** Each row was stored once, and nothing recorded the latest commit.
- **Fix:** A second database has every confirmed commit, and both count their commits. A version counts as newer only if
  `application_id` repeats it. A rebuild renames the damaged file instead of copying it, which also fixes store9-16.
- **Cost:** See [transfer-database-copy.md](transfer-database-copy.md).
- **Test:** `DamageAnywhereInOneFileLosesNothingAndIsRepaired` and its neighbors in `tests/transfer/database_repair_test.cc`.
