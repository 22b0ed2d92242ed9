# `pool sync` backed off without a limit on a lossy link

- **Found by:** the operator tools tester (a model)
- **How it showed:** At 15% loss it held the lock for over 60 s, and `fleet revoke` waited.
- **Cause:** A map reply has no request id, and its RTT counted from the first attempt, so each loss raised the retry
  interval.
- **Fix:** Such a reply to a repeated request gives no RTT sample (Karn's algorithm).
- **Test:** `test_map_is_downloaded_over_a_lossy_link`.
- **Cost:** None.
