# fix23-2: late frames after an address change behind a lasting queue

- **Found by:** the tester of the call fixes (a model).
- **Symptom:** A listener whose downlink had 70 to 115 ms of queue got a new address. From 0.5 s later, every frame was delivered late.
- **Cause:** The link's new pool delay included the queue, so round trips seemed to meet none. `restore_upper_bound`, the fix of
  fix19-6, then undid a correct subtraction. Without it, `raise_upper_bound` did the same after 4.2 s.
- **Fix:** The bound returns only with a round trip that fits the pool delay at the time of the subtraction. Bounds with a subtracted
  queue count as symmetric, so a delay in only the inbound direction does not raise them.
- **Test:** `ClockOffsetTest.InboundQueueStaysSubtractedIfANewPoolDelayIncludesIt`.
- **Cost:** None measured.
- **Limit:** A connection that starts after the address change has never measured the link without its queue (known-1).
