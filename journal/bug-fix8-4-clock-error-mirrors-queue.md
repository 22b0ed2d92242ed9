# Frames were late after a suspend whose clock error equalled a new downlink queue

- **Found by:** the tester of the clock fixes (a model), with an emulated suspend.
- **Cause:** The fix of core4-5 took any apparent uplink queue for the one from before the suspend.
- **Fix:** It must have the same size too. If the queue changes its direction, keeps its size, and the clock's error equals that size,
  every timestamp is the same as without a change, which is known-1.
- **Test:** `BaseRttEstimatorTest.AnotherQueueAfterASuspendHasNoKnownDirection`.
