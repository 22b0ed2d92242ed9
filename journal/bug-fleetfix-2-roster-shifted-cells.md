# Unquoted delimiters still shifted roster cells

- **Found by:** the tester of the fleet and binding fixes (a model).
- **How it showed:** A shifted row lost its emergency priority, or enrolled a first name where the name cell was empty.
- **Cause:** The check of bug-ops-2 looked only for a moved name.
- **Fix:** A row with extra cells is reported unless every row has them and no name, key or priority can have moved.
- **Test:** `RosterTest.RefusesRowsThatMayNotBeDevices`.
