# A standby that was fast again stayed unused

- **Found by:** The calls tester (a model).
- **Symptom:** All frames were dropped for up to 9 s more.
- **Cause:** Slow answers count as an overload, which postponed the standby's checks and gave the few remaining ones to
  the active path.
- **Fix:** While the active path is too slow, standbys on other links are checked every 1.5 s, and the least recently
  checked path goes first.
- **Test:** `PathRecoveryTest.StandbyThatIsFastAgainCarriesFramesWithin2Seconds`.
- **Cost:** None measured.
