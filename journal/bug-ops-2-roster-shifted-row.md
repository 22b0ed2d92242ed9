# An unquoted delimiter enrolled a wrong name if the row's last cell was empty

- **Found by:** the operator tools tester (a model).
- **How it showed:** `Smith, John,north-2,` under `Owner,Name,Notes` enrolled John.
- **Cause:** Empty cells at the end were dropped before the count was compared with the header's.
- **Fix:** A row with extra cells is reported if a valid name lies where they would have moved it. Extra delimiters
  alone stay accepted.
- **Test:** `RosterTest.RefusesRowsThatMayNotBeDevices`.
