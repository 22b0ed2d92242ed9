# A silent group's checks interrupted an emergency call

- **Found by:** The storm tester (a model).
- **Symptom:** Checks offered 870 kbit/s after 32 members had moved.
- **Cause:** Every pair of members tried several dead routes, and the deferred checks of all phones left together.
- **Fix:** The fixes of storm-9 and storm-12 remove both. Every pair still renews its connection, so the steady load
  still grows with the square of the size.
- **Test:** `CaseTest` with `crew_move_with_silent_calls.toml` covers the same checks.
- **Cost:** None measured.
- **Remainder:** Its script failed again on later code (a gap of 1,000 ms), so the bug stays open.
