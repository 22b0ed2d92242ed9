# files-20: sender expiry

- **Found by:** the transfers tester (a model).
- **Symptom:** A restart of the sender started the expiry again.
- **Cause:** Automatic resumption counted as activity, and a close did not save the uptime.
- **Fix:** Only a submission counts, and a close saves the uptime.
- **Test:** `SenderStorageTest.ExpiryAddsUpAcrossRestarts`.
- **Cost:** One sync at close.
