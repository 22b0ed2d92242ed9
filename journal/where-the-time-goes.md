# Where the time goes in the peak

## The question

In `peak_tower_failure` at full scale, the p99 of the talking streams' gaps is 520 to 700 ms. The limit is 40 ms: the p99 of a model's oracle, which knows each failure at once.
Do the slowest 1% wait for the detection of the failure, for a CPU, or in the queue of a shared link, and what fills that queue?

One region has about 30 such streams, and its worst queue decides their gaps. Only the 60 failing regions of the full scale give a p99, and they take about four minutes on 32 cores.

```
roamlink-sim run scenarios/peak_tower_failure.toml --seed 880101 --breakdown
```

## The table

Commit 2ad28df9, seed 880101, full scale, simulated: one run of 180 s on 32 cores. Times are in ms; 0.9833 of all frames were on time (target 0.988, missed).

| Phase | Samples | p50 | p90 | p99 | Last | Limit; target for the p99 |
|---|---|---|---|---|---|---|
| **Gap of a stream that talks through its link's failure** | 2,592 | 20 | 80 | 720 | 5,660 | 40; 60, missed |
| Its impaired span, until ten frames in a row are on time | 2,592 | 20 | 300 | 1,280 | 6,100 | 300, missed |
| From the gap's first frame to the delivery that ends it, with streams that start to talk | 8,355 | 90 | 124 | 753 | 5,726 | |
| Reattachment while talking | 7,788 | 121 | 162 | 257 | 1,022 | 200, missed |
| Registration of a new address | 12,093 | 76 | 109 | 201 | 303 | 300, met |
| A second path has a lease | 28,704 | 0 | 103 | 112 | 8,984 | |
| Setup of a new call | 4,905 | 251 | 317 | 728 | 3,722 | 420, missed |
| Longest stall of a file | 1,331 | 500 | 2,994 | 3,825 | 5,338 | |

The mean gap by the cause of each lost frame, as [`--breakdown`](../docs/simulator.md#run) defines them:

| Cause | Up to the p90 | Beyond it | Slowest 1% (26 streams) |
|---|---|---|---|
| A burst of random loss | 12.7 | 2.2 | 1.5 |
| Sent over the failed link before its failure was noticed | 6.1 | 42.5 | 3.1 |
| The killed server | 0.1 | 3.6 | 0 |
| The queue of a shared uplink | 0.4 | 128.9 | 238.5 |
| The queue of a shared downlink | 0.1 | 61.8 | 421.5 |
| Delayed, although the computed queue was short | 1.0 | 20.8 | 70.0 |
| The talkspurt was refused | 0 | 46.1 | 459.2 |
| Dropped by a phone or held by a relay | 0.6 | 5.1 | 18.5 |

**Up to the p90, streams wait for the network, and no machine is busy.** The frame that ends such a gap takes 49.4 ms of propagation, 1.6 ms in shared queues, and 25.2 ms of packing, jitter,
relaying and CPU, which the record does not separate. In its worst second, the p90 of a phone's CPU time is 0.009 cores, that of a relay 0.51 of 3 cores, and that of a registry 0.04. No frame waits for a disk.

**The last ones waited for others.** All 26 are in 5 of the 60 failing regions, 2 to 5 s after the first failure, and at most 80 ms of any is due to the failed link. The worst second of a shared link
is at 0.91 of its capacity in the median, 0.98 at the p90 and 1.07 at most, so a few percent decide whether it has a queue. During these gaps, the queues were offered 60% voice, 16% checks, 14% feedback, 8% copies and 2% others.
The five longest gaps are mostly refusals, which follow a queue that has lasted 0.8 s.

So the phones have to send fewer bytes in the seconds in which their crews move, before a queue can be measured.

## After the rules for a moving crew

Commit 6a8edc22, full scale, simulated, on the seeds 880301 to 880303, which were not tuned on. The table is that of the worst seed, 880303; the others had a gap p99 of 120 and 160 ms. 0.9858 to 0.9865 of all frames were on time.

| Phase | Samples | p50 | p90 | p99 | Last | Limit; target for the p99 |
|---|---|---|---|---|---|---|
| **Gap of a stream that talks through its link's failure** | 2,683 | 20 | 60 | 220 | 1,040 | 40; 60, missed |
| Its impaired span | 2,683 | 20 | 140 | 840 | 2,360 | 300, missed |
| From the gap's first frame to the delivery that ends it | 8,511 | 84 | 122 | 282 | 1,130 | |
| Reattachment while talking | 7,846 | 123 | 171 | 273 | 1,112 | 200, missed |
| Registration of a new address | 11,952 | 76 | 111 | 200 | 381 | 300, met |
| A second path has a lease | 27,148 | 0 | 102 | 111 | 209 | |
| Setup of a new call | 4,897 | 249 | 314 | 551 | 1,701 | 420, missed |
| Longest stall of a file | 1,343 | 480 | 2,955 | 3,623 | 5,248 | |

Up to the p90, streams still wait for the network: the frame that ends a gap takes 51.0 ms of propagation, 0.8 ms in shared queues, and 24.2 ms of packing, jitter, relaying and CPU. The CPU figures are unchanged.

| Cause of the mean gap in the slowest 1% (ms) | 880301 | 880302 | 880303 |
|---|---|---|---|
| The queue of a shared downlink | 0 | 124.4 | 157.0 |
| The queue of a shared uplink | 20.0 | 58.5 | 111.9 |
| Delayed, although the computed queue was short | 34.8 | 32.6 | 96.3 |
| The killed server | 66.7 | 23.7 | 32.6 |
| Sent over the failed link | 71.1 | 54.1 | 12.6 |
| Dropped by a phone or held by a relay; random loss | 36.3 | 8.2 | 18.5 |

**What stands in the way.** Where a shared link is offered more than its capacity for a second (1.02 and 1.03 in the last two seeds), its queue makes the tail. Seed 880301 has no such link, and still a p99 of 120 ms:
the detection of the failed link and of the killed server. So the goal needs both fewer bytes and a faster detection. The run was not repeated on real sockets.
