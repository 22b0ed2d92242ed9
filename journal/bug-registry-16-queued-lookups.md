# Queued lookups were refused only after 10 s

- **Found by:** the registry tester (a model)
- **How it showed:** With 1,000 lookups at once and half of the pool down.
- **Cause:** Lookups without a quorum held the 128 slots, and a queued lookup got another 4 s.
- **Fix:** A lookup that timed out while later ones were answered frees its slot. A queued lookup keeps its deadline, but gets at least 2 s while the pool answers.
- **Test:** `QueuedLookupTest.EndsWithinFourSecondsWithHalfOfThePoolDown`.
- **Cost:** Up to 2,048 lookups retry at once. A queue that takes more than 2 s to drain still extends the 4 s.
