# fix19-5 (open)

- **Found by:** the tester of the call fixes (a model).
- **Symptom:** If the speaker's uplink is thin, its first talkspurt after a member has left can have a gap of up to 0.8 s.
- **Cause:** Probably the fix of core6-3, which sends the new key just before the first frames. That fix stays, because its bug interrupted every listener for up to 6 s.
- **Fix:** None tried.
- **Test:** `tests/known_issues/test_talkspurt_after_departure.py`, expected to fail.
