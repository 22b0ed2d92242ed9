# files8-2: repeating a partly failed `send` of 0.2.0 made second copies

- **Found by:** a review of the fix of ops5-3 (a model).
- **Symptom:** Twice the expiry after the upgrade, the delivered files were sent again.
- **Cause:** That fix retired every record without a trailer, although it does not say whether its `send` saw a failure.
- **Fix:** A record that an earlier release completed stays until its file is sent again.
- **Test:** `RecordLifecycleTest.CommandKeepsARecordThatWasCompletedWithoutTrailer`.
- **Cost:** Until then, each start of `up` repeats its `transfer_completed`.
