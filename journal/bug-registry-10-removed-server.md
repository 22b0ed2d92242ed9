# A removed server never learned later maps

- **Found by:** the registry tester (a model)
- **How it showed:** It sent phones to servers that were gone.
- **Cause:** Only merges revealed a new epoch, and it ran none.
- **Fix:** It sends its epoch to the members every second.
- **Test:** `MembershipTest.RemovedServerLearnsLaterMaps`.
- **Cost:** Nothing measurable.
