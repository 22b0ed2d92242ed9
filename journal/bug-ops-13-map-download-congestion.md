# One revocation silenced calls behind a shared link

- **Found by:** the operator-tools tester (a model)
- **How it showed:** With 2,000 earlier revocations and 30 phones on 1 Mbit/s, a call had a gap of 3.5 to 7 s.
- **Cause:** All phones downloaded the whole map at once, as fast as the round trips allowed.
- **Fix:** A server sends the difference from one of its last 8 maps if that fits one chunk. Otherwise a device starts with a small chunk, and pauses between chunks in proportion to the queue that it measures.
- **Test:** `LargeMapTest`. In virtual time the queue exceeded 60 ms for 5.1 s before, and for at most 0.1 s after; with 1,000 revocations at once, 6.3 s and at most 1 s.
- **Cost:** A whole map takes one more round trip, and longer behind a queue. A server keeps 8 earlier maps in memory.
