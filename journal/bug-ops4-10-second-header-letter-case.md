# A roster's second header in another letter case was enrolled as a device

- **Found by:** the operator tools tester (a model), as a lead
- **How it showed:** `TEAM,RADIO` or `kind,radio` below `Radio,Type` enrolled `TEAM` or `kind`, and the cells below it.
- **Cause:** In another spelling than the header's, one cell that ended its column or preceded a known value made all
  cells of that spelling values.
- **Fix:** That evidence now needs a repeated cell below a label, or at the column's end the letter case of an earlier
  cell. A row is always refused if two unique cells follow its label, or if its name is the first without a digit.
  So is a last header with the word "name", and a word without a digit that is the first row without a delimiter and follows an empty row.
- **Test:** `RosterTest.RefusesSecondHeaderInAnotherLetterCase` and `RefusesRowsThatMayNotBeDevices`.
- **Cost:** More short rosters that have the header's text in another column are refused as ambiguous.
- **Remainder:** A last row `team,radio` below `Radio,Crew` has the form of a device of the type `radio`, and a footer
  `Secret,` that of a device with an empty cell. Refusing them would refuse those valid rosters.
- **Later:** Fixed; see [roster-format.md](roster-format.md).
