# The peak with the first call core

These tables stood in docs/performance.md of release 0.4.0. Commit 5ae61245 and release 0.3.0 (135b294) ran alternately on the seeds 880101 to 880103, which were
not used for tuning. Only 5ae61245 charges the phones' CPU time. Each cell is the worst seed, with the best in parentheses. Times are in ms.

## Fixed frames: `peak_tower_failure`, full scale (40,000 phones)

| Metric | Target | 5ae61245 | Result | 0.3.0 |
|---|---|---|---|---|
| Talking streams hit | | 1,881 to 1,935 | | 1,849 to 1,887 |
| Gap p99 | 60 | 1,860 (1,480) | missed | 1,720 (1,020) |
| Gap maximum | 300 | 5,840 (5,020) | missed | 5,580 (5,100) |
| Gap p99 of streams that start to talk | 60 | 1,000 (960) | missed | 880 (880) |
| Impaired span p99 | 300 | 3,140 (2,500) | missed | 2,980 (1,980) |
| On time | 0.988 | 0.9603 (0.9623) | missed | 0.9566 (0.9617) |
| Reattachment while talking, p99 | 200 | 924 (901) | missed | 859 (767) |
| Call setup p99 | 420 | 1,801 (1,625) | missed | 2,630 (2,090) |
| Registration of a new address, p99 | 300 | 208 (204) | met | not reported |
| Bytes over those of SRTP | 1.6 | 1.32 (1.31) | met | 1.31 (1.30) |
| Share of checks in a link's worst second, p99 | 0.08 | 0.31 (0.29) | missed | 0.27 (0.26) |

## Calls with a bitrate range: `peak_elastic`, scale 0.1 (4,000 phones)

| Metric | Target | 5ae61245 | Result | 0.3.0 |
|---|---|---|---|---|
| Talking streams hit | | 139 to 168 | | 142 to 165 |
| Gap p99 | 60 | 180 (160) | missed | 180 (160) |
| Gap maximum | 300 | 380 (200) | missed | 340 (200) |
| Impaired span p99 | 300 | 340 (200) | missed | 340 (320) |
| On time | 0.988 | 0.9854 (0.9861) | missed | 0.9833 (0.9838) |
| Mean frame size after the fault (bytes) | 60 | 47.6 (49.7) | missed | 43.8 (45.9) |
| Mean frame size before it | 72 | 72.2 (74.3) | met | 72.8 (73.7) |
| Reattachment while talking, p99 | 200 | 268 (265) | missed | 415 (405) |
| Call setup p99 | 420 | 674 (608) | missed | 871 (664) |
| Registration of a new address, p99 | 300 | 199 (195) | met | not reported |

## The same at a load of 1.2: `peak_half_capacity`, scale 0.1

| Metric | Target | 5ae61245 | Result | 0.3.0 |
|---|---|---|---|---|
| Talking streams hit | | 198 to 261 | | 213 to 255 |
| Gap p99 | 160 | 6,740 (5,940) | missed | 8,260 (7,080) |
| Gap maximum | | 9,820 (7,000) | | 9,380 (7,600) |
| Impaired span p99 | 500 | 10,000 (8,140) | missed | 10,000 (9,260) |
| On time | 0.98 | 0.638 (0.659) | missed | 0.606 (0.630) |
| Mean frame size after the fault (bytes) | 36 | 28.4 (28.9) | missed | 29.6 (31.4) |
| Reattachment while talking, p99 | 200 | 5,335 (4,726) | missed | 6,311 (5,180) |
| Call setup p99 | 420 | 7,310 (6,436) | missed | 7,890 (7,210) |
| Registration of a new address, p99 | 300 | 755 (642) | missed | not reported |

At this load the move collapses the links: checks alone take 0.70 to 0.76 of a link in its worst second (p99).

## Violations

The target is 0, and every case misses it. Cells give the range over the seeds, for 5ae61245 / 0.3.0. No run violated P3 or P4.

| Check | `peak_tower_failure` | `peak_elastic` | `peak_half_capacity` |
|---|---|---|---|
| P1 `stray_media` | 0 to 1 / 0 | 0 / 0 | 0 / 0 |
| P2 `late_frame` | 0 / 0 | 0 / 0 | 0 to 1 / 0 |
| P2 `slow_resume` | 2,535 to 2,705 / 1,100 to 1,626 | 20 to 22 / 35 to 59 | 532 to 614 / 508 to 655 |
| P2 `impaired_audio` | 627 to 800 / 640 to 904 | 407 to 703 / 356 to 690 | 563 to 675 / 1,715 to 2,417 |
| P2 `unexplained_loss` | 1,666 to 1,728 / 1,414 to 1,754 | 108 to 214 / 140 to 272 | 2,387 to 2,491 / 2,945 to 3,444 |
| P5 `slow_recovery` | 0 / 0 | 0 / 0 | 11 to 19 / 12 to 40 |
| `call_stuck` | 10 to 28 / 10 to 28 | 0 to 2 / 0 to 2 | 5 to 11 / 11 to 16 |
| `transfer_stuck` | 0 / 0 | 0 / 0 | 0 to 1 / 0 |

**With fixed frames, gaps are longer than with 0.3.0:** the p99 is higher on each seed, and `slow_resume` fails about twice as often.
These runs do not separate the cost of the phones' CPU from the changes of the protocol. Give calls a bitrate range.

## The second call core

`roamlink-sim-v2` at commit 6b11e623, on the seeds 880301 to 880303, on which these three cases were not tuned. All are at full scale.
Targets are in the tables above.

For comparison on the same seeds, commit 96007972 has a gap p99 in `peak_tower_failure` of 1,920 (1,220) with the default core and 720 (360) with the second,
and 0.960 (0.962) and 0.983 (0.985) on time. These did not alternate with the runs above; a simulation does not depend on the machine's load.
