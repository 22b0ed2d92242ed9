# Four small bugs of the operator's commands

- **Found by:** the operator tools tester (a model)
- **How it showed:** (a) Keys that 0.1.0 replaced got no tombstone. (b) `doctor` said that a phone of another wire version does not run. (c) `Totals`, section titles and footers were enrolled. (d) After `pool sync`, `devices/NAME` held the revoked identity of a valid name.
- **Cause:** (a) They are only in `replaced/`. (b) It ignored `peer_version_error`. (c) Titles were expected only above a header. (d) An import changed only the list.
- **Fix:** (a) A directory of an earlier release imports them. (b) The remedy quotes that error. (c) `Totals` is a summary, and a lone cell without a digit is refused below an empty row that follows a numbered device. (d) The import moves it to `replaced/`.
- **Test:** `test_first_publication_stores_a_key_that_only_the_replaced_directory_has`, `DiagnosisTest`, `RosterTest.RefusesRowsThatMayNotBeDevices` and `test_sync_moves_the_revoked_identity_of_a_replaced_name`.
- **Cost:** `status --json` has one more field.
- **Remainder:** A one-word title or footer in any other position is still enrolled.
