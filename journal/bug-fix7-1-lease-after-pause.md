# fix7-1: after a peer's pause, ciphertext reached an address's new owner for up to 2.6 s

- **Found by:** the tester of the path fixes (a model).
- **Symptom:** A call with a deadline of 300 ms on a path of 20 ms, whose callee had been paused for 2 s.
- **Cause:** The fix of api2-4 extended the limit by the smoothed RTT, which stayed inflated after the delay had ended.
- **Fix:** The mean counts only as far as the newest sample supports it. After 500 ms without a sample, it counts only if it
  was high for 10 s.
- **Test:** `ConnectionLeaseTest.PauseOfThePeerDoesNotExtendTheLimitOfALongDeadlineCall`.
- **Cost:** In the first 10 s on a jittery link with an RTT above 220 ms, a lease can lapse at the start of a talkspurt.
