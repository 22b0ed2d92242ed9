# The deferred checks of a crew left together

- **Found by:** The storm tester (a model).
- **Symptom:** A gap of 1 s followed 12.5 s after the move.
- **Cause:** Upkeep and exploration resumed at fixed times, with full buckets, and the first eight checks of a
  connection were exempt.
- **Fix:** For 12 s after a move the pacer allows no burst. Exploration has a jitter per connection, and a connection
  that has moved loses the exemption.
- **Test:** `CrewMoveTest.DeferredChecksTakeAtMostAThirdOfTheLinkInAnySecond`. That share fell from 49% to 28%.
- **Cost:** A direct path is found up to 4.35 s later after a move, or 1.1 s with media.
