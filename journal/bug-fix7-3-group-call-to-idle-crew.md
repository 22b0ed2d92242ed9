# fix7-3: a group call to an idle crew fails after their NAT has rebound (open)

- **Found by:** the tester of the path fixes (a model).
- **Symptom:** `roamlink call bob carol` ends after 10 s, while `call bob` connects after about 20 s.
- **Cause:** The fix of known-8 leaves out group calls, which repeat their invitations, but the command ends when every
  first invitation has failed.
- **Fix:** None was tried.
- **Test:** `tests/known_issues/test_group_call_to_idle_crew.py`, which is expected to fail.
