# fix15-6: a second header with a digit is enrolled

- **Found by:** The tester of the transfer and operator fixes (a model).
- **Symptom:** `Crew2,name` and the first column below it are enrolled.
- **Cause:** The fix of fix12-5 takes a numbered cell for a device, so that valid short rosters are accepted.
- **Fix:** That does not apply if the next row has its digit below the label and none in the name column. A label that ends with "name" needs as much evidence as the header's exact spelling.
- **Test:** `RosterTest.RefusesSecondHeaderInAnotherLetterCase`.
- **Cost:** A valid roster of such a form is refused as ambiguous.
