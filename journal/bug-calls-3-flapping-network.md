# A silent call expired on a flapping network

- **Found by:** The calls tester (a model).
- **Symptom:** It closed with `hold_expired` although its path was up for 2 s of every 3.5 s.
- **Cause:** Each return was a new link, which postponed the search by 2.5 s and all upkeep by 4 s, without a limit.
- **Fix:** New links postpone the search of one recovery for at most 4 s, and not at all after 22 s. It then still takes
  tokens from the pacer.
- **Test:** `FlappingNetworkTest.SilentCallSurvivesANetworkThatReturnsOnlyBriefly`.
- **Cost:** None measured.
