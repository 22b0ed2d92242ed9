# When a queue restricts a link

## Problem

Two delayed packets made a link contended for 60 s, and one queue kept it congested for up to 20 s. That is right on a tower that hundreds of phones share.
On any other link it took a call off its direct path, held its bitrate down, and starved files, long after the cause had gone. A busy processor was cause enough.

## Options

All figures are simulated. The peak is `peak_tower_failure` at scale 0.0125, on seeds 11 to 14 pooled. It is noisy: two builds that differ only in the
relay's timestamp had a gap p99 of 80 and 420 ms, and a mean of 18 and 32.

| Rule | Gap p99; mean | Steady on time | Violations of P2 |
|---|---|---|---|
| Before | 80 and 420; 18 and 32 | 0.9967 | 4 and 9 |
| Contention only from repeated queues, on every device, and files held back only then | 120; 23 | 0.9873 | 249 |
| The same, but a crew's files always leave headroom | 260; 25 | 0.9969 | 27 |
| The same, and their allowance reacts to delayed packets | 220; 23 | 0.9972 | 24 |
| A crew keeps the sensitive evidence, and contention ends after 8 s without any | 80; 18 | 0.9967 | 25 |
| **That, and a crew's files tolerate noise** | 80; 18 | 0.9970 | 13 |

On seeds 21 to 24, the last row has 80; 17.5; 0.9968; 5, against 60; 16.3; 0.9966; 6 before.

**I expected that evidence could replace the assumption of a crew, and it cannot.** A phone talks too rarely to see a tower's queues repeat before the tower fails.
So three peers still mean a crew, but that now only lowers the evidence that is needed, and measurements end the contention.

## Result

Two phones on LTE with the heavy-tailed jitter of a busy machine (`tail_jitter_ms = 2`), and a crew of four, on four seeds:

| Case | Before | After |
|---|---|---|
| Share of the call's frames that is relayed | 0.99 | 0.00 |
| Its mean frame size, of 80 B | 54 | 79 |
| A crew's file after a failover, as a share of the link: clean; jitter of 1; of 2 ms | 0.31; 0.18; 0.05 | 0.46; 0.43; 0.23 |

## What failed

- Resetting the ceiling with the first idle sample made a thin link seem to have room. It now rises by 1 per second.
- Calls on 80 kbit/s (`thin_links.toml`) fell from 0.998 to 0.973 on time. They tried the direct path, took its jitter for a failure, and sent copies on the same link.
  No such copy within 5 s of a queue gave 0.985. Letting delayed packets prolong a measured contention gave 0.993, which is the remaining cost.

## Open

- **`peak_half_capacity` is worse.** On seeds 11 to 14 and 31 to 34, it has 0.939 and 0.944 on time, against 0.951 and 0.946 just before these changes, and 0.948 and 0.956 in an earlier build.
  No single rule explains it. With the former rules for files it has 0.944 and 0.949; with those for steps and shortages 0.941 and 0.950; with the former selection 0.942 and 0.943.
- On seeds 31 to 34, the reference has a gap p99 of 80 ms before and after, a mean of 17.9 against 17.1, and 12 violations of P2 against 6.
  On seeds 11 to 14, builds with these rules had 13 to 25 violations, against 4 and 9.
- A crew's link stays contended for as long as packets are delayed in pairs, so its calls stay relayed on a busy machine.
- Delay that a relay adds after it has stamped a packet still counts as the listener's queue.
