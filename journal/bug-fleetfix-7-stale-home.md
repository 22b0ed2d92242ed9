# One stale server verified a revocation

- **Found by:** the tester of the fleet and binding fixes (a model).
- **How it showed:** After a restore, with only a server up that had missed the replacement's registration, a revocation
  missed that phone for good.
- **Cause:** The first answer of any home removed the name from `unverified-revocations`.
- **Fix:** The name stays until a majority of its homes, none recovering, has answered, so the next `pool publish` or
  `pool sync` names the phone.
- **Test:** `test_one_stale_server_does_not_verify_a_revocation`.
- **Cost and remainder:** The revocation itself still exits with 0 if one home answers, so that a lost phone can be
  revoked during an outage.
- **Later:** The revocation now covers the name, and exits with 0 only on a current quorum; see [revocation-by-name.md](revocation-by-name.md).
