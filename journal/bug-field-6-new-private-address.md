# field-6: a relay with a new private address did not regain its bindings

- **Found by:** the field tester (a model).
- **Symptom:** Calls to idle phones waited 15 to 19 s.
- **Cause:** Proof requests named the old address from the journal as their source, and the kernel refused
  them.
- **Fix:** An address that is no longer local is replaced by the listening address.
- **Test:** tests/lab/test_relay_restart.py.
- **Cost:** None.
