# fix15-3: `fleet revoke` misses a phone in `replaced/` after a restore

- **Found by:** The tester of the transfer and operator fixes (a model).
- **Symptom:** It exits with 0, and the phone's call connects.
- **Cause:** `replaced/` was read only for names whose current certificate is not committed, and `pool sync` commits it.
- **Fix:** It is read for every name of the command. A revocation also covers the serials that a certificate names as replaced, so it works without `replaced/`.
- **Test:** `test_revocation_after_restore_covers_predecessor_of_registered_phone`.
- **Cost:** `fleet revoke` reads all of `replaced/`.
