# How much to duplicate

These are the modes of commit 894d7ba, whose `adaptive` is now `sparse_copies`. [link-budget.md](link-budget.md) has the current ones.

## The problem

With 55 ms each way, the sender learns of a failure 120 ms after the first lost frame and can rescue only the last 40 ms. Paths
of 70 to 80 ms lose up to 160 ms. Duplicating everything removes the gap, and overloads the links that remain.

## Options

Simulated, `peak_tower_failure --scale 0.2`, seed 1, no transfers, no gateways, before frames were skipped under overload
([overload.md](overload.md)). Bytes are relative to one SRTP stream.

| `Tuning::redundancy_mode` | Gap p50 / p99 | p99 when talking at the fault | On time | Bytes in the fault / before it |
|---|---|---|---|---|
| `single_path` (rescue only) | 20 / 140 | 140 | 0.982 | 1.19 / 1.24 |
| `adaptive`, a copy every 5th frame | 20 / 140 | 140 | 0.982 | 1.22 / 1.31 |
| `adaptive`, every 4th | 20 / 120 | 120 | 0.983 | 1.23 / 1.35 |
| `adaptive`, every 3rd | 20 / 120 | 120 | 0.982 | 1.26 / 1.40 |
| `adaptive`, every 2nd | 20 / 1,040 | 1,000 | 0.975 | 1.32 / 1.56 |
| `repeat_previous` | 40 / 3,500 | 3,800 | 0.880 | 1.61 / 1.85 |
| `always_duplicate` | 800 / 4,440 | 4,740 | 0.569 | 1.62 / 2.09 |

With the final overload policy, `single_path` falls behind the default: see [the table of 894d7ba](figures-894d7ba.md#gap-against-bytes-simulated).

## Choice

`adaptive`. A sparse copy bounds the run of lost frames, which is what a listener hears, and it keeps the standby measured and
its radio awake. It is sent only where a rescue would be too slow, and only over other radios.

I expected more copies to be better up to 1.6 times the bytes. They are not: past about 1.3, overload costs more than failures
do. The default began at every third frame, and was thinned when larger runs showed the copies feeding the overload. It is now
every fifth, and the unit test of the gap follows `Tuning::max_gap_frames`. That test then showed that a slower standby's copy missed
its feedback and let the lease lapse, so the copy now leads the request by the difference in delay. Copies over the same radios (a dispatcher's second wired link, a second relay)
were pure load.
