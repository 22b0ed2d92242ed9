# field-7: a relay with a full uplink applied no priority

- **Found by:** the field tester (a model).
- **Symptom:** A call was 37 to 79% on time beside three transfers.
- **Cause:** The backlog was in the kernel, behind a send buffer of 4 MiB.
- **Fix:** `BacklogLimiter` adapts the bytes in the kernel to about 5 ms, so the backlog stays in `SendQueue`.
- **Test:** `BacklogLimiterTest.FillsAnUplinkOfAnyRateWithAShortQueue`.
- **Cost:** One ioctl per socket and batch.
