# fix29-1: `fleet init` replaced the root secret of a fleet that it could not examine

- **Found by:** A tester of the operator fixes (a model).
- **Symptom:** With `lstat` failing with EIO, `fleet init` in an existing fleet replaced `authority` and `certificates`.
- **Cause:** `path_exists` took every error for an absent file.
- **Fix:** `fleet init` reports the error. The other checks that guard a deletion or a staged revocation take only "not found" for absence.
- **Test:** `test_repeated_init_keeps_the_root_secret`, for `fleet init`.
