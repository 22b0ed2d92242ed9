# An offline revocation on a restored directory revoked nothing

- **Found by:** the operator tools tester (a model).
- **How it showed:** After a restore, `fleet revoke --no-publish` and `pool publish` succeeded, and the phone that had
  replaced the name after the backup kept calling.
- **Cause:** The directory had only the replaced certificate, and nothing compared a revocation with the pool
  afterwards.
- **Fix:** `pool sync` imports the certificate. For a revocation that precedes the sync, the directory keeps the name in
  `unverified-revocations` until its home servers have shown its record. If the pool has another valid certificate, the
  command names it and exits with 1. It does not revoke it: a backup made between `revoke --no-publish` and a later,
  legitimate replacement has exactly the same state.
- **Test:** `test_offline_revocation_does_not_miss_a_replacement_phone` in `tests/fleet/test_outdated_directory.py`.
- **Cost and remainder:** A revocation takes two more round trips, or 2 s more while a server is down. It exits with 1
  if no home server of the name answers.
