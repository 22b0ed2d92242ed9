# A lost phone overwrote the record of its replacement

- **Found by:** the operator-tools tester (a model)
- **How it showed:** Once the revocation arrived, lookups said that the new phone was revoked.
- **Cause:** The last writer won, whatever its serial.
- **Fix:** A server refuses the writes of a device whose record it has seen replaced by one with a higher serial that is not revoked.
- **Test:** `ClientTest.ReplacedDeviceDoesNotOverwriteItsReplacementBeforeItsRevocationArrives`.
- **Cost:** Nothing measurable.
