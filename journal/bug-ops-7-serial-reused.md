# After a restore, two phones could get one serial

- **Found by:** the operator tools tester (a model).
- **How it showed:** With 1,000 replacements before and after a restore, revoking one phone revoked another.
- **Cause:** Each replacement drew its own serial from only 2^20 values above predecessors that are adjacent, and the
  restored directory did not know the serials in use.
- **Fix:** `pool sync` imports the registered serials (bug-operator-3). One enrollment counts up from one random value,
  drawn from at least 16 times the range.
- **Test:** `FleetDirectoryTest.ReplacementsInTwoCopiesGetDistinctSerials`.
- **Cost and remainder:** Serials of phones that never registered are unknown after a restore. Two such enrollments of
  1,000 phones overlap with a calculated probability of about 1 in 10,000.
- **Later:** `pool sync` and revocations report equal serials; see [revocation-by-name.md](revocation-by-name.md).
