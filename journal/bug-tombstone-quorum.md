# A tombstone counted as stored without a quorum during a membership change

- **Found by:** a review of the code (a model)
- **How it showed:** With two copies among the old and the new homes together, the revocation was marked as verified, so no
  later command stored it again. No loss of a tombstone was shown.
- **Cause:** `store_tombstones` counted the confirmations of all replicas.
- **Fix:** It needs a majority of the old homes and one of the new homes, like any record.
- **Test:** `test_revocation_stays_unverified_without_a_majority_of_the_new_homes`.
- **Cost:** None.
