# A repeated `pool add` ignored a corrected zone

- **Found by:** the registry tester (a model)
- **How it showed:** It succeeded and kept the wrong zone.
- **Cause:** Only names and addresses were compared.
- **Fix:** Any difference is an error that says how to cancel the addition.
- **Test:** `MembershipTest.RepeatedAdditionWithOtherZoneOrTlsPortIsRefused`.
- **Cost:** Nothing measurable.
