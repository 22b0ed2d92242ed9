# The fix for titles dropped devices

- **Found by:** the tester of the fleet and binding fixes (a model).
- **How it showed:** A device between an empty row and a repeated header was skipped, with exit status 0. The bug was
  never released.
- **Cause:** A row with the first title's position and cell count was taken for a title.
- **Fix:** Only a row that equals the first title or has no valid name is skipped. Any other is reported.
- **Test:** `RosterTest.RefusesRowsThatMayNotBeDevices`.
