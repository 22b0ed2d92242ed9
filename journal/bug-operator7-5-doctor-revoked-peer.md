# `doctor` called a revoked peer unknown

- **Found by:** a tester (a model), as a lead
- **How it showed:** It advised checking the spelling.
- **Cause:** Both lookups fail with `kNotFound`, and it ignored the message.
- **Fix:** It reports the revocation and `fleet enroll --replace`.
- **Test:** `test_doctor_reports_a_revoked_peer`.
- **Cost:** None measured.
