# A roster was refused if another column's cell equaled the name column's header

- **Found by:** the operator tools tester (a model).
- **How it showed:** With `--name-column Radio`, a row whose type was `radio` was reported as a second header.
- **Cause:** Any cell with the header's text made its row a header.
- **Fix:** A column holds values if a cell with that text is the last, or is followed by a value that the column already
  had, since a header is followed by a new name.
- **Test:** `RosterTest.IgnoresHeaderTextAmongValuesOfAnotherColumn` and
  `RefusesRowThatMayStartListWithOtherColumnOrder`.
- **Cost and remainder:** A file in which the row can also start a list with another column order is ambiguous. It is
  refused with a message that names the cell.
