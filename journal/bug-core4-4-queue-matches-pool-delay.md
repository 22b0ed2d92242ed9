# A queue that began in a call made frames late if the RTT then equalled the pool's

- **Found by:** the core tester (a model).
- **Symptom:** 11 to 20 frames were late, and after a NAT rebind all of them.
- **Cause:** Such a round trip counted as one without a queue. The guard against that needed an earlier round trip at the pool delay, which a
  shorter direct path never has.
- **Fix:** Any direct round trip without a queue arms the guard. The fix of core4-1 covers a lasting queue.
- **Test:** `ClockOffsetQueueTest.QueueThatBeginsOnADirectPathMakesNoFrameLate`.
- **Cost:** None measured.
