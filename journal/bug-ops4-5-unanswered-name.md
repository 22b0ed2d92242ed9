# One unanswered name hid the later ones, and a name was certified twice

- **Found by:** the operator tools tester (a model)
- **How it showed:** With `recovering` servers and a restored directory, `fleet enroll --skip-enrolled new carol`
  enrolled carol again.
- **Cause:** A recovering server did not answer a read of an absent record. It so counted as down, and was only asked
  for the first name.
- **Fix:** It answers that the record is pending, and the command asks for the other names meanwhile.
- **Test:** `test_names_that_are_still_recovering_hide_no_registered_name`.
- **Cost:** A new reply to an operator's read.
