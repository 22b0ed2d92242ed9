# A wrapped header hid the public key and emergency priority columns

- **Found by:** the operator tools tester (a model).
- **How it showed:** The columns were ignored, with exit status 0, if their names had a line break or a no-break space.
- **Cause:** Only the ASCII space was ignored in column names.
- **Fix:** All white space is ignored there.
- **Test:** `RosterTest.IgnoresAnyWhiteSpaceInColumnNames`.
