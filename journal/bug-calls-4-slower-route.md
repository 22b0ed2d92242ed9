# A link whose delay rose stayed overloaded

- **Found by:** the calls tester (a model).
- **Symptom:** The bitrate stayed at its minimum, and the suggested deadline lost 20 to 50% of the frames.
- **Cause:** The base RTT was capped by the lowest RTT to the pool since the link came up.
- **Fix:** An RTT that stays level for 1.2 s without loss is not an overload, and the pool delay follows a slower route
  (bug-calls-5-stale-pool-delay.md).
- **Test:** `BaseRttEstimatorTest`; `SlowerLinkTest` in `tests/sim/slower_link_test.cc`.
- **Cost:** A constant queue without loss in the opposite direction no longer lowers the bitrate.
