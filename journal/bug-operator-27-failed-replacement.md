# A failed replacement revoked its phones

- **Found by:** the operator tools tester (a model).
- **How it showed:** `fleet enroll --replace` failed on a full disk, and left all of its phones revoked without new
  keys.
- **Cause:** The map was committed before the new certificates.
- **Fix:** The map is staged with the state directories. The `certificates` file commits both, and the rest is renames,
  which the next command repeats.
- **Test:** `FleetDirectoryTest.FailedReplacementRevokesNothing` and `OpenCompletesCommittedReplacement`.
