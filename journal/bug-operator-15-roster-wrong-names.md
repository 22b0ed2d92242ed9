# Rosters enrolled names that are not devices

- **Found by:** the operator tools tester (a model).
- **How it showed:** First names from a column "Surname, name" of a semicolon roster, the title of a second list, and
  the count of a `Total` row were enrolled.
- **Cause:** The first delimiter that matched was taken, only the first list could have titles, and only the name cell
  was searched for a summary label. Reading the code also showed that a line break or no-break space in `Emergency
  priority` hid that column.
- **Fix:** A header that two delimiters fit is refused. A row above a repeated header is a title if it has the first
  title's form and position and follows an empty row; if it could be either, it is reported. A numeric name beside a
  summary label, or one that counts the rows above, is reported. Column names ignore all white space.
- **Test:** `RosterTest.RefusesRowsThatMayNotBeDevices`, `ReadsQuotedCellsAndConcatenatedLists` and
  `IgnoresAnyWhiteSpaceInColumnNames` in `tests/fleet/roster_test.cc`.
- **Cost and remainder:** A roster is parsed twice.
