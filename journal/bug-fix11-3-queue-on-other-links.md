# A queue on Wi-Fi silenced a new call on an idle LTE path for 3.6 s

- **Found by:** the tester of the clock fixes (a model); also fuzz seed 3000040.
- **Cause:** The fix of fix9-2 lowered the trusted offset by a queue that the direct round trips had never met.
- **Fix:** The queue must be on the links of the fastest packets, fit into a direct round trip, and show in a relayed answer that reports it.
  The offset never falls below what relayed round trips support.
- **Test:** `ClockOffsetQueueTest.QueueOnOtherLinksLowersNoOffset` and `QueueThatNoDirectAnswerHasMetLowersNoOffset`.
- **Cost:** None measured.
