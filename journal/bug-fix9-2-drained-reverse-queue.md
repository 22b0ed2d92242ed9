# Frames behind a queue were late after the opposite queue had drained

- **Found by:** the tester of the clock fixes (a model). `QueueSweepTest` then found the other causes.
- **Symptom:** With servers 25 ms away, every frame of a direct call was 30 ms late.
- **Cause:** The fix of fix8-1 subtracted the links' outbound excess from their inbound one, although it could be seconds old, or lie only on the way
  to a relay. A queue that began during a call's setup counted as base delay for good. A single idle round trip did not protect its bounds, and
  a drained outbound queue could raise the lower bound.
- **Fix:** `DirectOffsetLimit` combines each measurement with the least favourable round trips of its time. The directions cancel only if they are
  equal. In a connection's first seconds, the excess of relayed round trips counts as an inbound queue, and a measured queue can lower the trusted offset.
- **Tried:** Lowering the trusted offset for any reported queue dropped timely frames on thin links. It now needs an answer that can have met the queue.
- **Test:** `QueueSweepTest`.
  Of its first 10,000 seeds, 94 had late frames before, and none has now.
- **Cost:** In those seeds, direct calls drop 15.3% of their timely frames, against 14.5%.
