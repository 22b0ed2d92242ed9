# Concatenated exports with byte order marks and quoted cells were refused

- **Found by:** the operator tools tester (a model).
- **How it showed:** The second export's header was reported as an invalid name.
- **Cause:** Only the first mark was removed before parsing, so the parser took the quotation mark after a later one as
  text.
- **Fix:** A mark is removed at the start of every line.
- **Test:** `RosterTest.ReadsQuotedCellsAndConcatenatedLists` in `tests/fleet/roster_test.cc`.
