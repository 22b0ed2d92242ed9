# A file competed with its own queue on a thin link

- **Found by:** the simulation analyst (a model).
- **Symptom:** Seeds 3350750 and 3000048: a full queue dropped lookups and retransmissions for good.
- **Cause:** Any sender below 64 kbit/s with an RTT over 220 ms began to behave like TCP, even with no queue.
- **Fix:** Competition needs a queue that stands for 2 s while the sender is below 16 kbit/s. Capping the rate near the delivery
  rate was tried, and starved files beside CUBIC.
- **Test:** `ThinLinkTest.SenderDoesNotCompeteWithItsOwnQueue` (949 ms of mean queue before).
- **Cost:** None measured.
- **Remainder:** Seed 3101434 (not traced) still shows a file that stalls on a thin shared link, so the bug stays open. A path starts at
  69 kbit/s and times out before it has a delay sample; checks and handshakes take much of such a link.
- **Attempts:** One packet in flight per link after two timeouts gave `transfer_stuck` in 7 of 12,000 fresh seeds, against 4
  without it, and was undone. Longer timeouts, packets of 140 or 200 bytes, and file bytes in place of probes each left at
  least 320 of 510 stuck transfers in seven such scenarios.
