# A server's reboot or a suspend silenced calls on a link that had become slower

- **Found by:** the core tester (a model).
- **Symptom:** No frame was delivered in 40 s.
- **Cause:** The step of the relay's timestamps counted as a one-way queue. That reset the base RTT to its old value, which no sample matched again.
- **Fix:** A shift that no division of the delay explains discards the reference, and keeps the base RTT. So does the first
  sample at the base RTT after a suspend.
- **Test:** `BaseRttEstimatorTest.FollowsASlowerRouteAcrossAClockStep`.
- **Cost:** None measured.
