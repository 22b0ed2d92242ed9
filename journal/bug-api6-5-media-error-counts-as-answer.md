# api6-5: `call` succeeded although the callee could not open its media (open for groups)

- **Found by:** a tester of the commands (a model).
- **Symptom:** With an unusable `--record-dir` at the callees, `call --input` exited with 0.
- **Cause:** `up` hung up a two-party call, and stays in a group for 5 s.
- **Fix:** It declines a two-party call whose media never opened.
- **Test:** `test_call_is_declined_if_the_callee_cannot_open_its_media`.
- **Remainder:** An Endpoint that declines a group does not ring again, which would bring back api5-5. A decline that expires is
  untried. `tests/known_issues/test_cli_group_media_error.py` is expected to fail.
