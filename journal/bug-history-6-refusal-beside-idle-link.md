# A refusal silenced a call beside an idle link

- **Found by:** the history tester (a model).
- **Symptom:** A slowly growing queue on Wi-Fi caused a gap of 5 s although LTE was idle.
- **Cause:** The active path's budget refused the talkspurt before the queue was long enough to change paths, and the refusal
  outlasted the change.
- **Fix:** A standby with room on other radio links becomes active in place of a refusal. A change of links ends a refusal.
- **Test:** `tests/endpoint/frame_timing_test.cc`, `RefusalTest`.
- **Cost:** The call stays on the other link, which may be metered, for at least 8 s.
