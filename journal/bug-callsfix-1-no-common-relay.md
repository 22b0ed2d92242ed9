# Calls between sites without a common relay delivered nothing

- **Found by:** the tester of the call fixes (a model).
- **Symptom:** With 12 servers on two sites 70 ms apart, no frame was delivered. The fix of calls-2 caused it.
- **Cause:** Each end measured only servers of its own site, so the pool delay lacked the distance between the sites, and nothing
  beyond it was trusted.
- **Fix:** Without a common relay, a constant delay gains trust at 10 ms per second, but only while neither link measures a queue
  to its relays. Frames carry the sender's result.
- **Test:** `tests/lab/test_distant_sites.py`;
  `ClockOffsetQueueTest.RouteThatIsSlowerThanItsPoolDelayIsTrustedWithinSeconds` and
  `QueueThatALinkMeasuresMakesNoFrameLateWithoutACommonRelay`.
- **Cost:** Such a call loses its first seconds, and a standing queue between the two sites cannot be told from their distance.
