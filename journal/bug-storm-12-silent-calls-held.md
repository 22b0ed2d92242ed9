# Silent calls were held for 5 s after both ends had moved

- **Found by:** The storm tester (a model).
- **Symptom:** 30 of 42 call ends were held on an idle link.
- **Cause:** The recovery waited 4 s for the link to settle, and then tried the routes to the peer's failed Wi-Fi one by
  one.
- **Fix:** A silent recovery starts with one addressed request, which the relay copies to all of the peer's links.
- **Test:** `CaseTest` with `crew_move_with_silent_calls.toml`, whose holds fall from about 130 to under 10.
- **Cost:** One exchange of four packets per silent recovery.
