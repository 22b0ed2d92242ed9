# field-5: duplicates hid loss from `doctor`

Found by the tester of field reports (a model). A link with 30% loss that duplicates packets was `ok`.

**Cause.** All probes of one size shared a nonce, and each copy counted.

**Fix.** Each probe has its own nonce and counts once.

**Test.** `test_duplicates_hide_no_loss`.

**Cost.** None.
