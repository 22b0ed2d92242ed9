# A roster's second header was enrolled as a device

- **Found by:** the operator tools tester (a model)
- **How it showed:** `Kind,Radio` below `Radio,Type` was enrolled with the cells below it, instead of its devices.
- **Cause:** One cell that looked like a value exempted its whole column.
- **Fix:** The evidence counts only for cells of the same spelling. A cell that is spelled exactly like the header needs
  its own evidence, and a repeated cell in its column, which a list of names cannot have.
- **Test:** `RosterTest.RefusesSecondHeaderBesideValuesOfItsColumn`.
- **Cost:** A short roster with the header's exact text in another column is refused if that row can be a header.
