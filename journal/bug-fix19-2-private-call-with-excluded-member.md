# fix19-2 (open)

- **Found by:** the tester of the call fixes (a model).
- **Symptom:** If `--allow-caller` excludes a group's other members, hanging up a private `call` to its owner leaves the group.
- **Cause:** By the code, `has_unlisted_member` does not see excluded members.
- **Fix:** None tried.
- **Test:** `tests/known_issues/test_private_call_with_excluded_member.py`, expected to fail.
