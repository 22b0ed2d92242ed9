# ops10-2: the manual's step after a rebuild revoked valid replacements

- **Found by:** An independent test of the operator's tools (a model).
- **Symptom:** After a rebuild from an outdated backup, repeating `fleet revoke NAME` as the manual said ended the service of that name's replacement.
- **Cause:** The step predates revocation by name, which covers every certificate up to the present.
- **Fix:** For a replaced name the step is `pool sync` after the replacement has registered. That signs the predecessor's revocation from the replacement's certificate.
- **Remains:** Until then the new servers accept the lost phone (limit-28). Phones that had the revocation keep it.
- **Test:** `test_replacement_survives_a_rebuild_from_an_outdated_backup` follows the new steps, and checks both phones.
