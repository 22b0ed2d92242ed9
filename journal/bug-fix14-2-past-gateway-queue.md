# fix14-2: a gateway's past queue limits a client's next talkspurt (open)

- **Found by:** The tester of the rate and relay fixes (a model).
- **Symptom:** About 200 of 600 frames were lost on an idle uplink, 15 s after its queue had drained.
- **Cause:** `protect_own_voice` runs only for a client's media, so the limit does not rise during a pause.
- **Fix:** None was tried. Raising the limit in a pause repeats the start of an overload (fix7-2).
- **Test:** `tests/known_issues/test_gateway_remaining_cases.py`, expected to fail.
