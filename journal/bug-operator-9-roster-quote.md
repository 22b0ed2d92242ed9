# A stray quotation mark in a roster dropped rows

- **Found by:** the operator tools tester (a model).
- **How it showed:** With `"Doc" Smith` in one row and a quoted cell further down, 2 of 102 devices were enrolled, with
  exit status 0.
- **Cause:** libcsv, which is lenient so that `5" screen` is text, extended the cell to the next quotation mark before a
  delimiter. The same merged cells within a row, which shifted the name column.
- **Fix:** A cell with a quotation mark and a delimiter or line break must occur in the file in its correctly quoted
  form. Two ditto marks in one column are well-formed CSV, and are detected by their position. Both are reported by row.
- **Test:** `RosterTest.RefusesQuotationMarkThatHidesRowsOrCells` in `tests/fleet/roster_test.cc`.
