# The peak after the switch and its fixes

Release 0.4.0 (c3104906, first core) and 42fb737d ran alternately on the seeds 770101 to 770103. The column of 6b11e623, the second core before these fixes, is from other seeds.

| Case | 0.4.0 | 6b11e623 | 42fb737d |
|---|---|---|---|
| Tower failure, full scale: gap p99; on time | 1,600 to 1,640; 0.959 to 0.963 | 100 to 600; 0.987 to 0.988 | 520 to 700; 0.983 to 0.986 |
| Its share of checks in a link's worst second | 0.30 | 0.16 | 0.21 |
| Half capacity: gap p99; on time | 5,940 to 7,040; 0.62 to 0.65 (scale 0.1) | 2,280 to 2,540; 0.93 (full scale) | 4,120 to 5,100; 0.88 to 0.90 (scale 0.1) |
| Overload, scale 0.05: on time; emergency calls | 0.34 to 0.36; 0.32 to 0.40 | 0.42 to 0.44; 0.48 to 0.57 | 0.30 to 0.33; 0.25 to 0.37 |

**The fixes cost much of the second core's gain on full links, and the overload is worse than in 0.4.0.** No change was measured alone at these sizes. The candidates are the probes for
the leases of relays (30% more check bytes), the probes of the other address family, and the shorter contention (0.951 to 0.939 on half the capacity at scale 0.0125).

## The table of 6b11e623

| Metric | `peak_tower_failure` | `peak_elastic` | `peak_half_capacity` |
|---|---|---|---|
| Talking streams hit | 2,606 to 2,685 | 2,545 to 2,652 | 2,912 to 3,001 |
| Gap p99 | 600 (100), missed | 180 (80), missed | 2,540 (2,280), missed |
| Gap maximum | 2,500 (1,320), missed | 420 (240), missed | 6,840 (5,100) |
| Gap p99 of streams that start to talk | 180 (80), missed | 60 (60), met | 1,980 (1,640), missed |
| Impaired span p99 | 1,200 (300), missed | 280 (220), met | 3,660 (3,120), missed |
| On time | 0.9866 (0.9877), missed | 0.9884 (0.9886), met | 0.931 (0.935), missed |
| Mean frame size after the fault (bytes) | | 64.0 (64.7), met | 26.9 (27.1), missed |
| Mean frame size before it | | 69.4 (69.9), missed | 55.2 (55.9) |
| Reattachment while talking, p99 | 252 (242), missed | 243 (236), missed | 1,044 (963), missed |
| Call setup p99 | 538 (501), missed | 493 (486), missed | 2,081 (1,930), missed |
| Registration of a new address, p99 | 201 (200), met | 201 (199), met | 213 (210), met |
| Bytes over those of SRTP | 1.49 (1.48), met | 1.42 (1.41) | 1.25 (1.24) |
| Share of checks in a link's worst second, p99 | 0.16 (0.15), missed | 0.16 (0.16) | 0.38 (0.35) |
| Share of frames that a relay carries; cores of all relays | 0.64; 10.9 | 0.63; 11.2 | 0.67; 8.8 |
| P1, P3 and P4 violations | 0 | 0 | 0 |
| P2 `late_frame` | 0 | 0 | 0 to 5 |
| P2 `slow_resume` | 36 to 174 | 19 to 124 | 1,594 to 1,935 |
| P2 `impaired_audio` | 16 to 26 | 25 to 44 | 5,279 to 5,456 |
| P2 `unexplained_loss` | 80 to 152 | 77 to 138 | 4,956 to 5,396 |
| P5 `slow_recovery` | 0 | 0 to 1 | 0 to 5 |
| `call_stuck`; `transfer_stuck` | 0 to 3; 0 | 1 to 3; 0 | 13 to 26; 1 to 2 |

In `peak_overload` at scale 0.05, 0.42 (0.44) of all frames and 0.48 (0.57) of the emergency calls' are on time, against targets of 0.72 and 0.97.
