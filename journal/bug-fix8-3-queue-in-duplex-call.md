# With a distant pool, a queue that begins in a duplex call silences the idle direction (partly fixed)

- **Found by:** the tester of the clock fixes (a model).
- **Symptom:** With servers 25 ms away and 110 ms more on one phone's uplink, that phone counts every frame of a 40 ms path as late.
- **Cause:** A relay path was first measured behind the queue, so its next round trip looked free of queues, and its fast answer proved a clock step.
- **Fix:** A round trip proves no step if it exceeds the pool delay, or if only its request was relayed.
- **Still open:** From an RTT of about 200 ms, feedback comes too late for the direct path's lease, and frames move to relays that are too slow.
- **Related:** A new call behind such a queue is silent if no relay meets the deadline, as the fix of core4-7 needs a path as long as the pool's.
- **Tried:** Requesting feedback more often as the RTT grows. Direct calls of `QueueSweepTest` dropped 8% fewer timely frames, but 164 of 1,000
  fuzz seeds failed instead of 157, so it was undone.
- **Test:** `ClockOffsetQueueTest.OutboundQueueOnARelayPathIsNoClockStep`; for the remainder, `tests/known_issues/test_queue_in_duplex_call.py`.
