# A call that started while the listener's uplink had a queue was silent

- **Found by:** the core tester (a model).
- **Symptom:** Frames took 30 ms, and none was delivered in 30 s.
- **Cause:** The estimate is the middle of the bounds, so both ends added half of the opposite queue to every frame's delay.
- **Fix:** If the links' measurements add up to the round trip, a one-way queue is removed from its bound.
- **Test:** `ClockOffsetQueueTest.CallThatStartsOppositeToAQueueIsAudibleWithinASecond`; the tester's lab script passes.
- **Cost:** Such a call loses about its first 0.3 s. A direct path that is much shorter than the pool's does not add up, and needs a relay that meets the deadline.
