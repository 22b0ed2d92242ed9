# One budget per link

## The problem

Commit 894d7ba had a reaction for each symptom of a full link ([overload.md](overload.md)): it skipped frames, thinned copies, and
paused files on a failover. Each had its own signal and thresholds, all tuned at one load. Under the measures of
[peak-suite.md](peak-suite.md), it met the gap by chopping speech (a p99 span of 1,200 ms), and collapsed at twice the load.

## The design

One `DelayEstimator` per path feeds a `LinkBudget` per path and per local link, and `link_allocator.h` turns the budget into
pairing, a bitrate and an admission ratio. [rate-control.md](../docs/rate-control.md) describes the result.

The budget is a share of each stream's full rate, not bytes per second. A phone sends one or two streams into a link that hundreds
share, and only while it talks. It can never measure the capacity, but it can measure whether its own share is too high.

## Experiments

All are simulated, at scale 0.05 on four or eight seeds unless stated. Each row compares two builds that differ in that change alone,
but the rows are from different stages, so they do not add up. A p99 over 330 streams is their fourth worst, and moves by a factor of
two between seeds; the on-time ratio is the more reliable figure. "Reference" is `peak_tower_failure`, with fixed frames.

### Kept

| Change | Case | Before | After |
|---|---|---|---|
| Judge pairing by the delay without the queue, decrease harder, grow slowly in silence (tried together) | Steady load 1.2, on time | 0.86 to 0.90 | 0.97 to 0.99 |
| Refuse talkspurts only for a queue that has grown for 600 ms | The same | 0.987 with 300 ms | 0.994 |
| Detect overload from late answers, and space each connection's control packets | Load 1.2 with the fault, on time | 0.40 | 0.58 |
| Defer upkeep for 4 s after a move | Reference, on time | 0.938 | 0.958 |
| Keep back frames that the measured queue would make late | The same | 0.960 | 0.972 |
| Start a new connection without the copies of a recovery | The same, without files | 0.972 | 0.982 |
| Copy frames on a path with stalls | AT&T and Verizon traces, on time | 0.987 | 0.991 |
| More headroom for files of a device that talks | `peak_elastic`, on time | 0.9822 | 0.9832 |
| A 10 ms margin for pairs of elastic calls above their minimum | `peak_elastic`: on time; P2 violations | 0.9826; 3,262 | 0.9842; 2,262 |
| The same margin for fixed frames with spare capacity | Reference: steady on time; P2 violations | 0.9950; 2,559 | 0.9962; 2,000 |
| Keep copies through a mild queue, with a mildest decrease of 22% instead of 35% | `peak_elastic`: mean gap; span p99 | 42; 500 | 33; 340 |
| The same, which costs on small cells | `peak_small_cells`: gap p99; on time | 500; 0.9762 | 960; 0.9757 |

The queue threshold is nine times the jitter above 0.45 ms, and at least 5 ms. No constant factor served both kinds of link: factors of 5, 6,
7 and 8 gave 0.9929, 0.9908, 0.9886 and 0.9817 on time at load 1.2, while links with 12 ms of jitter kept frames of only 57 bytes at
factor 5, against 76 at factor 8.

### Each mechanism switched off

`peak_elastic --scale 0.1 --seed 9001 --runs 3`, final build.

| Setting | Gap mean / p99 | Starting gap p99 | Span p99 | On time | Frame size | Bytes in the fault / before it |
|---|---|---|---|---|---|---|
| Default | 30 / 140 | 60 | 420 | 0.9847 | 45 | 1.33 / 1.36 |
| No transfers | 22 / 120 | 40 | 240 | 0.9870 | 53 | 1.35 / 1.42 |
| `starts_low=false` | 62 / 480 | 260 | 760 | 0.9731 | 60 | 1.33 / 1.36 |
| `pairs_frames=false` | 30 / 160 | 60 | 280 | 0.9859 | 46 | 1.41 / 1.41 |
| `redundancy_mode=single_path` | 60 / 160 | 160 | 500 | 0.9825 | 46 | 1.26 / 1.21 |
| `redundancy_mode=sparse_copies` | 51 / 180 | 60 | 460 | 0.9836 | 46 | 1.29 / 1.27 |
| `redundancy_mode=full_copies` | 40 / 180 | 40 | 380 | 0.9845 | 46 | 1.35 / 1.40 |
| `redundancy_mode=repeat_previous` | 65 / 180 | 180 | 660 | 0.9831 | 42 | 1.72 / 1.73 |
| `redundancy_mode=always_duplicate` | 705 / 5,480 | 3,260 | 6,460 | 0.7996 | 29 | 2.00 / 2.16 |

The low start gains most. Copies halve the mean gap and shorten the starting gap, but the p99 comes from queues, and they leave it unchanged.
Pairing does not help elastic calls here: without it they are slightly more often on time, for 6% more bytes. It stays for fixed frames and
thin links, and should become the last step for elastic calls, not the first. In `peak_overload`, `refuses_talkspurts=false` changes nothing
(0.370 on time either way), because control traffic has filled the links.

### Failed

| Attempt | Result |
|---|---|
| The file controller of 894d7ba without its failover guard | `peak_elastic` gap p99 of 2,120 ms, against 120 without files. It was replaced; see [file-headroom.md](file-headroom.md). |
| Pairing only where the *current* delay leaves room | Positive feedback: a queue ended the pairing, which raised the load. |
| A margin of 8 to 12 ms for every pair | Helps elastic calls, but fixed frames have no other relief: reference gap p99 from 720 to between 940 and 1,640. |
| A token bucket for all recovery traffic | Reattachment p99 from 387 to 705 ms, and no better gap. |
| Voice waits out short queues, in the hope that files yield first | Worse at load 1.2. |
| Refusals by the local link's budget; a restart at the paired share instead of the minimum | No gain. |
| Limit control packets whenever a queue limits voice | Reference: on time from 0.9634 to 0.9657, gap p99 from 980 to 740. Not kept yet, because one `peak_small_cells` run then violated P5. |
| Count an answer as late from 12 ms instead of 30 | Reference 0.9677 on time, but `peak_elastic` fell to 0.9827 with smaller frames. |
| Both of these, less upkeep, and pairs without any margin for jitter | Reference gap p99 of 260 ms, but only by making every second frame of the slowest paths late: span p99 2,980 ms, and three times the P2 violations. |
| Refusing after 250 ms or after 2 s; no start copies; shorter recoveries; less feedback | No change of the reference beyond its noise. |
| Headroom for every file sender | `peak_elastic` 0.985 on time, but files alone missed their utilization target. |
| A steeper additive increase, so that a small file sender catches up with a large one | The slope that was tried lowered the utilization of thin links from above 0.85 to 0.76, and the small sender still got under 1 Mbit/s. |

## Wrong guesses

I expected voice to be the load that matters. At load 1.2, checks, bindings and registrations took 60 to 100% of a link after the
fault: a queue longer than a reply timeout makes every path look dead. The pacer covers checks, but not the retries of bindings and
registrations, and `peak_half_capacity` still collapses from them. Its steady state is 0.99 on time.

I expected the reference to improve too. It got worse than 894d7ba: fixed frames can only pair, so a full link keeps a queue until
talkspurts are refused, where 894d7ba skipped frames at once. The queue settles where the slowest paths are shut out, so those streams
bear the whole loss. In one such region, voice took 75% of the link, checks 20% and feedback 11%. Without new calls, its gap p99 is 160 ms, so their load is the next
thing to budget.

## Left

- The pacer admits control packets, but no single egress queue orders all classes.
- The gateway's limiter still adapts its own rate, and file acknowledgements feed a separate estimator.
- On a 48 kbit/s link, a stream's own transmission time looks like a queue, so its bitrate stays near the minimum.
- A call restarts at its minimum bitrate even where the new link has room, which costs 0.9 of PESQ after a failover.
- File senders do not converge to equal shares: one that starts beside a faster one can stay at 0.4 Mbit/s of a 10 Mbit/s link.
