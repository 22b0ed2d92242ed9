# A family probe added an unknown RTT to a time

- **Found by:** UndefinedBehaviorSanitizer, in the seed gate. No release had it.
- **Cause:** A binding without a sample has the RTT `Duration::max()`. The sum overflowed to a past time, so the link did not wait for that binding's answer.
- **Fix:** That case is explicit, and keeps the behavior that was measured. Waiting for the probe's RTT plus the margin instead may avoid needless changes of the family,
  and was not tried; see [address-family-selection.md](address-family-selection.md) for the peak.
- **Test:** `FuzzRegressionTest.PreviouslyFailingSeedsViolateNothing` in the sanitizer build.
