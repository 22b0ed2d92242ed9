# `fleet init` could not be repeated after a full disk

- **Found by:** the operator tools tester (a model)
- **How it showed:** It said that the directory already held a fleet. Also, the documents allowed the restart of one of only two zones.
- **Cause:** The files that were written before the failure stayed.
- **Fix:** The command removes them. The documents require three zones.
- **Test:** `test_failed_init_can_be_repeated`.
- **Cost:** None measured.
