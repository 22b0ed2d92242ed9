# A lost lookup was never retried after a pause of the server

- **Found by:** A model that traced failing fuzz seeds of the simulator.
- **Symptom:** Seed 811772 left a lookup without an answer.
- **Cause:** The link's lowest RTT was that of the paused server, so the timeout exceeded the lookup's lifetime.
- **Fix:** The timeout is at most 1 s. Later replies are still accepted.
- **Test:** `RetrySchedulerTest.FirstRttFromAPausedServerLeavesTimeForRetries`.
- **Cost:** None measured.
