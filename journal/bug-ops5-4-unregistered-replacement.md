# After a restore, `fleet revoke` succeeded and missed the replacement phone

- **Found by:** the operator tools tester (a model)
- **How it showed:** A replacement that had not registered yet did so after its name was revoked.
- **Cause:** The pool got the replaced certificate, but not the new one.
- **Fix:** A publication stores both, so `pool sync` imports both.
- **Test:** `test_replacement_that_never_registered_is_revoked_after_a_restore`. `test_one_stale_server_does_not_verify_a_revocation` now stops its server before the replacement, so that it still lacks the certificate.
- **Cost:** One more record per replacement.
- **Remainder:** A replacement that was never published, or published before this fix, is unknown until it registers.
- **Later:** A revocation now covers the name; see [revocation-by-name.md](revocation-by-name.md).
