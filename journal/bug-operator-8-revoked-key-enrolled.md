# After a restore, a revoked key was enrolled again

- **Found by:** the operator tools tester (a model).
- **How it showed:** A roster with public keys, imported on a restored and synchronized directory, certified a revoked
  key under a new serial.
- **Cause:** The map revokes serials. The restored directory lacked the revoked certificate, and queries of the pool
  discarded revoked ones.
- **Fix:** Queries return revoked certificates, and `pool sync` imports all of them (see bug-operator-3).
- **Test:** `test_sync_imports_every_registered_certificate` in `tests/fleet/test_outdated_directory.py`.
- **Cost and remainder:** The pool has only the last certificate of a name. A key that was both enrolled and superseded
  by a registered replacement after the backup is still unknown. Closing that needs revoked keys in the pool map.
