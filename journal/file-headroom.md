# Files at the peak

This design was replaced; see file-congestion-control.md.

## Problem

The controller met its targets on a few phones, and still cost the peak's calls dearly. At
`--scale 0.0125`, seed 1, the on-time ratio before the fault was 0.950 with files and 0.997 without;
after it, 0.877 and 0.972. A trace of the shared queues showed why. Any controller that probes until a
queue appears makes a sawtooth of 15 to 20 ms, which is all the slack that these calls have. After the
fault, voice and checks alone fill 90 to 106% of the fallback uplink, so 3% of file bytes overload it.

## Options

Each row is one run of seed 1. The runs without files gave 0.966 to 0.972 after the fault, because the
voice code changed between rows.

| Option | On time before / after the fault | Longest gap | Remark |
|---|---|---|---|
| None | 0.950 / 0.877 | 1,040 ms | |
| Halve the rate after a queue and grow slowly, if the sender's share of the bottleneck looks small; restart low after a failover | 0.973 / 0.952 | 380 ms | One sender won the startup, looked like the link's only user, and kept the sawtooth. It also starved ordinary cases: 0.21 after a rate drop, and a smallest share of 0.07 among ten. Dropped. |
| The same whenever either end has calls with several peers, with a slower startup | 0.997 / 0.930 | 1,200 ms | Solves the steady state, and leaves senders outside groups alone. |
| And fall to the lowest rate, 8 kbit/s per path, after a failover | 0.997 / 0.928 | 1,040 ms | With acknowledgements and several paths, that is still 5% of the fallback link. |
| Instead pause, when a pair of links has had no path for 600 ms | 0.997 / 0.956 | 380 ms | Late: the connection first tries the dead link's other leases for 1 to 2 s. |
| And pause as soon as a new path replaces an unresponsive one | 0.997 / 0.961 | 140 ms | Chosen at first. |

Seeds 2 and 3 of the chosen design gave 0.942 and 0.980 after the fault, against 0.935 and 0.982
without files. A deeper decrease (0.4) with half the growth gained nothing.

## From a pause to a minimum rate

The pause missed the target of progress within 500 ms, and on lossy links it started without any
failover (8 of 100,000 fuzz seeds ended as `transfer_stuck`). Each row pools 6 or 8 seeds at
`--scale 0.05`. The maximum gap varies by 100 ms between equivalent variants.

| For 8 to 12 s after a failover | On time | Gap p99 / max | File stall p99 |
|---|---|---|---|
| No files at all | 0.9807 | 100 / 240 ms | |
| Pause | 0.9799 | 100 / 240 ms | 9,602 ms |
| Keep rate² / 4 Mbit/s, at least 12 kbit/s | 0.9774 | 240 / 580 ms | 1,234 ms |
| The same, but stop while the calls measure a queue | 0.9779 | 160 / 440 ms | 3,151 ms |
| 12 kbit/s | 0.9785 | 100 / 360 ms | 1,312 ms |
| 12 kbit/s, but stop while the calls measure a queue | 0.9783 | 120 / 340 ms | 1,590 ms |
| 400 bytes every 330 ms | 0.9787 | 100 / 260 ms | 1,171 ms |
| 150 bytes every 330 ms | 0.9791 | 120 / 360 ms | 1,174 ms |

So any useful rate costs the calls, and a measured queue comes too late to prevent that. The choice is
200 bytes every 330 ms on one path. It keeps the offset moving and moves almost no data. At
`--scale 0.1` and 6 seeds it gave 0.9790 and 100 / 300 ms, against 0.9793 and 100 / 320 ms with the pause.

The remaining stalls came from the dead link's other leases. They are selected one by one, and each
took the next bytes for one timeout. Probing an added path first, and a timeout from the second
unanswered packet instead of the last, took the p99 from 1,466 to 698 ms (`--scale 0.025`, 3 seeds).

Wrong guesses, at `--scale 0.1` and 8 seeds:

- Ending the throttle after 4 to 6 s cost 0.0009 of the on-time ratio.
- Throttling for 3 s whenever the calls measure a queue, also without a failover, gained nothing
  (0.9788). In the lab it also fired on a link that had no crowd.
- Sending a tenth of the rate at the first sample above the threshold made things worse. Files then took
  0.30 of the spare capacity instead of 0.26, probably as the queue was gone before it counted as confirmed.
- A deeper decrease for slow senders, confirmed after 20 ms: 0.9791, within the noise.

The throttle ends early when the failed pairs of links return on paths that carried files before,
because that was loss and no failover.

## Cost

In a group on 20 and 10 Mbit/s links of its own, a transfer uses 0.77 of them in its first 30 s. On 2
and 1 Mbit/s with a failover it uses 0.30. A sender cannot tell a thin link of its own from its share
of a crowded one.

## Senders whose own paths do not fail

They got no signal, and kept their share of the Wi-Fi uplink while the calls arrived. A link loss that any call of the
phone notices now throttles them too. At `--scale 0.05`, 3 seeds, the on-time ratio rose from 0.9756 to 0.9773, and the
files' utilization fell from 0.277 to 0.265.
