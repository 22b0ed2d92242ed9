# The fix of ops4-10 refused valid rosters

- **Found by:** the tester of the operator fixes (a model)
- **How it showed:** `n1,radio` below `Radio,Type` was reported as a header.
- **Cause:** The form of the row's name counted only against it.
- **Fix:** A row is a device if it and all names above it have a digit, unless it has the exact spelling of the header.
- **Test:** `RosterTest.ReadsNumberedDeviceBesideHeaderText`.
- **Cost:** A second header in another letter case with a digit in that cell is misread.
