# core-6: uptime at close

- **Found by:** the core tester (a model).
- **Symptom:** Short runs never expired a transfer.
- **Cause:** The uptime was saved only at the periodic check.
- **Fix:** A close saves it too, rounded to the nearest second.
- **Test:** `SenderStorageTest.ExpiryAddsUpAcrossRestarts`, `RunsBelowOneSecondCountTowardsTheExpiry`.
- **Cost:** One sync at close.
