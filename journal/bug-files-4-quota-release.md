# files-4: quota release

- **Found by:** the transfers tester (a model).
- **Symptom:** A sender that reached its quota with 32 files or fewer was refused forever.
- **Cause:** Records kept to recognize a late offer counted against the quota.
- **Fix:** A record is retired after twice the expiry: it stops counting, whether or not it stays.
- **Test:** `ReceiverStorageTest.QuotaIsReleasedAfterTwiceTheExpiry`.
- **Cost:** None.
