# Files at the peak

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
| And pause as soon as a new path replaces an unresponsive one | 0.997 / 0.961 | 140 ms | Chosen. |

Seeds 2 and 3 of the chosen design gave 0.942 and 0.980 after the fault, against 0.935 and 0.982
without files. A deeper decrease (0.4) with half the growth gained nothing.

## Cost

In a group on two links of its own, a transfer uses 0.84 of them in its first 30 s. On crowded links,
files stop for 8 to 12 s after a failover, so they miss the target of progress within 500 ms there.
The pause needs a group, a connection that is 6 s old, and a rate below 4 Mbit/s; a single call or a
fast link never causes it.

A lossy link can also lose every path for 600 ms, which stopped files for the whole pause (fuzz seed
66251). The pause therefore ends when the failed pairs of links return on paths that carried files
before. On seeds 1 to 5 this changed the on-time ratio by at most 0.001, and the longest gaps from 100,
40, 900, 320 and 40 ms to 200, 80, 720, 320 and 40 ms.

## Senders whose own paths do not fail

They got no signal, and kept their share of the Wi-Fi uplink while the calls arrived. A link loss that any call of the
phone notices now throttles them too. At `--scale 0.05`, 3 seeds, the on-time ratio rose from 0.9756 to 0.9773, and the
files' utilization fell from 0.277 to 0.265.
