# Rosters enrolled names that are not devices

- **Found by:** the operator tools tester (a model).
- **How it showed:** First names from a column "Surname, name" of a semicolon roster, the title of a second list, and
  the count of a `Total` row were enrolled.
- **Cause:** The first delimiter that matched was taken, only the first list could have titles, and only the name cell
  was searched for a summary label.
- **Fix:** A header that two delimiters fit is refused. A row above a repeated header that could be a title or a device
  is reported (see bug-fleetfix-1). So is a numeric name beside a summary label, or one that counts the rows above.
- **Test:** `RosterTest.RefusesRowsThatMayNotBeDevices` and `ReadsQuotedCellsAndConcatenatedLists`.
- **Cost and remainder:** A roster is parsed twice.
