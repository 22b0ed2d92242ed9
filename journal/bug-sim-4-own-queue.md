# A file competed with its own queue on a thin link

- **Found by:** the simulation analyst (a model).
- **Symptom:** Seeds 3350750 and 3000048: a full queue dropped lookups and retransmissions for good.
- **Cause:** Any sender below 64 kbit/s with an RTT over 220 ms began to behave like TCP, even with no queue.
- **Fix:** Competition needs a queue that stands for 2 s while the sender is below 16 kbit/s. Capping the rate near the delivery
  rate was tried, and starved files beside CUBIC.
- **Test:** `ThinLinkTest.SenderDoesNotCompeteWithItsOwnQueue` (949 ms of mean queue before).
- **Cost:** None measured.
- **Remainder:** Seed 3000047 still shows a file that fills the queue of a 20 kbit/s uplink, so the bug stays open.
