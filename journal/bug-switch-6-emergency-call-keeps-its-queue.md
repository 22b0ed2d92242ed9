# An emergency call sent single frames into its own queue

- **Found by:** the project's simulator tests.
- **Symptom:** On 52 kbit/s, 0.24 of the frames were on time.
- **Cause:** The transmission times of other packets raised the measured jitter, and with heavy jitter a queue did not keep frames in pairs.
- **Fix:** A shortage does, whatever the jitter. That gives 0.27 to 0.28 on four seeds, which is still little.
- **Cost:** None measured.
- **Test:** `ThinLinkTest.EmergencyCallDrainsItsOwnQueue`.
