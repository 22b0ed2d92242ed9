# A constant queue was reported as a hold

- **Found by:** The calls tester (a model).
- **Symptom:** Behind 260 ms of queue, the call was held every 2 s although every packet was answered.
- **Cause:** The hold counted from the start of a recovery, and such a queue suspends each lease before its feedback
  returns.
- **Fix:** A connection whose peer has answered within the last second does not become held. The leases are still
  suspended, as P1 requires, so frames still wait for them.
- **Test:** `PathRecoveryTest.LongQueueWithoutLossIsNoHold`.
- **Cost:** A hold is reported up to 0.3 s later on a fast path.
