# The replacement of a revoked phone during a rollback was never stored in the pool

- **Found by:** the tester of the operator fixes (a model)
- **How it showed:** After an upgrade and a restore, `fleet revoke` missed that phone and exited with 0.
- **Cause:** Such a replacement adds no revocation, so `revocation-count` matched. An unverified entry also kept its outdated serial.
- **Fix:** The file also counts the earlier certificates. After a mismatch, an entry takes the serial in the device's directory. A valid certificate that the pool lacks is stored even if it is reported as missed.
- **Test:** `test_publication_stores_replacement_of_revoked_phone_by_an_earlier_release`, `test_publication_reports_and_stores_valid_phone_without_a_device_directory`.
- **Cost:** `revocation-count` has version 2. After version 1, the next command verifies every revocation once.
