# With a distant pool, a queue that begins in a duplex call silences the idle direction (open)

- **Found by:** the tester of the clock fixes (a model).
- **Symptom:** With servers 25 ms away and 110 ms more on one phone's uplink, that phone counts every frame of a 40 ms path as late.
- **Cause:** Not confirmed. The queued RTT is near the pool's, so it may count as free of queues and as proof of a clock step.
- **Related:** A new call behind such a queue is silent if no relay meets the deadline, as the fix of core4-7 needs a path as long as the pool's.
- **Tried:** Nothing.
- **Test:** `tests/known_issues/test_queue_in_duplex_call.py`.
