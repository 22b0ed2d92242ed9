# fix19-2: a private call left a group whose other members are not allowed

- **Found by:** the tester of the call fixes (a model).
- **Symptom:** With `--allow-caller=alice`, hanging up `call alice` left her group.
- **Cause:** `list_members` omits excluded members, so the command seemed to list all.
- **Fix:** The command records the excluded members, which count as unlisted.
- **Test:** `test_private_call_does_not_leave_a_group_of_excluded_members`.
