# fix19-6 (open)

- **Found by:** the tester of the call fixes (a model).
- **Symptom:** In a group of 20 whose speaker has an uplink of about 600 kbit/s, a listener can drop nearly every frame for 35 s or more.
- **Cause:** Not traced. The listener's clock offset may come from round trips behind the speaker's bursts.
- **Fix:** None tried.
- **Test:** `tests/known_issues/test_listener_drops_timely_frames.py`, expected to fail.
