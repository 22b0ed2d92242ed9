# `pool publish` omitted the revocation of a killed `enroll --replace`

- **Found by:** the second operator-tools tester (a model)
- **How it showed:** It succeeded with the previous epoch, and the lost phone still called.
- **Cause:** It read the map without completing the committed change.
- **Fix:** It completes the change first, as `pool finish` does.
- **Test:** `test_publish_includes_the_revocation_that_a_killed_replacement_left_staged`.
- **Cost:** None.
