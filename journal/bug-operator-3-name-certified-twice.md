# After a restore, a name was certified twice and its revocation missed a phone

- **Found by:** the operator tools tester (a model).
- **How it showed:** A roster import on a restored directory enrolled a name that was enrolled after the backup. The
  pool keeps only the last writer's certificate, so `fleet revoke` missed the first phone.
- **Cause:** A restored directory never learned of later certificates, except those of a name that was being revoked.
- **Fix:** `pool sync` lists the certificates of all records, with two new operator messages, and imports them. `fleet
  enroll` reads its own names from the servers that answer. Revoking by name in the pool map was considered: it needs a
  new map format and a device id at every check of a serial.
- **Test:** `test_registered_name_is_not_certified_twice` and `test_sync_imports_every_registered_certificate` in
  `tests/fleet/test_outdated_directory.py`.
- **Cost and remainder:** An enrollment takes one more round trip per 64 names and server, and a sync one per 64 records
  of a server. A phone that never registered stays unknown to a restored directory.
- **Later:** Revocation by name was built after all, for the checks that have a certificate; see [revocation-by-name.md](revocation-by-name.md).
