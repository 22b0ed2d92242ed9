# A file competed with its own queue on a thin link

- **Found by:** the simulation analyst (a model).
- **Symptom:** Seeds 3350750 and 3000048: a full queue dropped lookups and retransmissions for good.
- **Cause:** Any sender below 64 kbit/s with an RTT over 220 ms began to behave like TCP, even with no queue.
- **Fix:** Competition needs a queue that stands for 2 s while the sender is below 16 kbit/s. Capping the rate near the delivery
  rate was tried, and starved files beside CUBIC.
- **Test:** `ThinLinkTest.SenderDoesNotCompeteWithItsOwnQueue` (949 ms of mean queue before).
- **Cost:** None measured.

## Links below the initial rate

- **Symptom:** Seed 3000047: on an uplink of 20 kbit/s, a file made no progress for 5 s.
- **Cause:** A path starts, and restarts after timeouts, at 69 kbit/s with four packets in flight. It timed out before it had a
  delay sample, and the next path did the same.
- **Fix:** After two timeouts within 16 packets, `RecoveryWindow` allows one packet in flight on all paths of that link,
  and one more for every four acknowledgements. Of seeds 3100000 to 3105999, 1 then showed `transfer_stuck` instead of 6.
- **Test:** `RecoveryWindowTest`.
- **Cost:** After an outage with repeated timeouts, the first 16 packets take about eight round trips.
- **Remainder:** All these seeds have a shared uplink of 20 kbit/s, much of which checks and handshakes take. Over 300 runs of each
  of seven such scenarios, stuck transfers fell only from 510 to 390. Longer timeouts, packets of 140 or 200 bytes, and file
  bytes in place of probes left at least 320.
