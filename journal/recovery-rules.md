# Rules against the failures of fuzz seeds

## Problem

The [seed gate](seed-gate.md) passes a change of timing only with a clear gain, and admits no `slow_recovery`. The traces of about 100 failing
seeds of 135b294 and of the new clock showed these causes:

| Cause | Example seeds |
|---|---|
| After a move, direct paths wait 8 s for spare capacity. The pool fails meanwhile. | 530, 678, 1866 |
| The sender's relay leases are suspended when the peer returns, so it needs a challenge first. | 688, 3099, 3392 |
| A relay's recent proof expires after 150 ms, before the sender learns that the route works. | 1507, 1894, 2360 |
| A new NAT mapping is found only after the second report. | 1266, `carrier_rebinds_crew` |
| A recovery tries paths in turn, and without spare capacity copies one frame in three. | 1888, 1893, 2659 |
| On 20 to 100 kbit/s, each path of a file keeps its minimum rate, also while all frames are withheld. | 3000388, 3000428, 3000782 |
| The first frame of each pair is late. | 911, 3200036, 3200248 |
| On such links, checks, feedback and copies alone sustain a queue. | 3200244, 3202924 |
| Two samples that meet stalls are taken for a queue, and frames are withheld for a round trip. | `stalls_after_failover` |
| A silent receiver cannot notice its new NAT mapping. | Most `slow_resume` of `carrier_rebinds_crew` |

## Method

Each rule had a switch, on top of the new clock. Rules were screened on seeds that had failed under another build: 315 of `basic`, `guests` and `groups`
("general"), and 636 of `field`. Most of both lie outside the gate. Such sets overstate a gain, because they hide new failures.
"Peak" is `peak_tower_failure --scale 0.0125`, seeds 501 to 508: the mean gap of talking streams in ms, and the on-time ratio. Without a rule it is
59 and 0.966 (135b294: 60 and 0.968). Neutral changes moved it by about 8 and 0.002.

## Each rule by itself

| Rule | Failing seeds | Peak | Kept |
|---|---|---|---|
| None | general 216, field 501 | 59, 0.966 | |
| Suspended relay leases resume while talking | general 179; `unexplained_loss` 79 to 19 | 82, 0.964 | From 0.5 s on, without a queue |
| The relay renews a recent proof before it expires | general 199 | With the next row: 61, 0.965 | Yes |
| One binding is polled at the first sign of a failure | general 120 to 106 after other rules; mean `reattach_ms` of the carrier case 138.5 to 129.8 at the receiver, 129.6 to 124.1 at the sender | | Unless reports were just retracted |
| Voice checks a direct path at once | general 165; 154 with a direct standby and prompt announcements | 88, 0.962 | Only between the active links |
| The search tries untested direct paths | general 174 | 59, 0.965 | No: even on unheard links only, six listeners on thin uplinks miss 0.99 in 31 of 60 seeds, against 20 |
| Files yield to withheld and received frames too, at 2 kbit/s | field 479; `slow_recovery` 22 to 12 | With the next row: 68, 0.968 | Yes |
| Files use one path beside a full link | `slow_recovery` 17 to 9 after other rules | | Yes |
| Files yield for 4 s after a move | No change | 0.963 to 0.968 after other rules | On devices with recent voice |
| Frames are withheld only for a queue that has lasted 150 ms | 20 seeds of `stalls_after_failover`: `unexplained_loss` 13 to 5; but an overloaded gateway's own call loses over 15 frames in 9 to 15 of 24 seeds, against 2, in five variants | 55, 0.971 after other rules | No |
| Every frame of a recovery goes to every pair of links | general 120 to 80 after other rules | **195, 0.946** | No |
| The search starts without delay | general 120 to 83; carrier case 18 to 30 of 60 | | No |
| Pairs leave 8 ms more slack, or stop on the receiver's report | field 470, 488 | Together with pairs by the pessimistic delay: **104, 0.946** | No |
| Frames that are predicted late are still sent as probes | field 485; `slow_recovery` 22 to **32** | | No |
| A cost for paths near the deadline | field 478 | 67, 0.966 | No: nothing in general seeds |
| No precautionary copies, no refusals, slower growth, a longer memory of queues, no TCP-like competition, a lower minimum rate of files | field 490 to 504 each | | No |

Resuming relay leases at once made `stray_media` in seeds 1000016 and 3200005: a proof from before the takeover still counted as recent, after the first
stray frame had waited in a queue. Hence the delay of 0.5 s.

## Together, on fresh seeds

With the new clock, before and after all kept rules but the exception for retracted reports:

| Range | Failing | `slow_resume` | `unexplained_loss` | `impaired_audio` | `call_stuck` | `slow_recovery` |
|---|---|---|---|---|---|---|
| 40001 to 45000 | 35, 27 | 25, 20 | 18, 10 | 2, 2 | 0, 0 | 0, 0 |
| 1040000 to 1041499 | 30, 22 | 18, 16 | 16, 6 | 0, 0 | 0, 2 | 0, 0 |
| 3300000 to 3301999 | 233, 196 | 142, 108 | 136, 107 | 98, 85 | 29, 31 | 5, 4 |
| 4040000 to 4041499 | 47, 42 | 26, 23 | 18, 8 | 13, 15 | 0, 0 | 0, 0 |
| `carrier_rebinds_crew`, 301 to 400 | 43, 23 | 28, 20 | 39, 15 | 7, 3 | 0, 0 | 0, 0 |

The two builds had different drafts of the clock, and the second still searched untested paths on unheard links. The peak with those rules is 59 and 0.972.

The cost: on a device with voice in the last minute, a file almost stops for 4 s after the loss of a link.

## What the next call core needs

- **`slow_recovery` has no local fix.** Without any file bytes, 8 of 22 such seeds still fail. One call fills 84% of a 50 kbit/s link, and the checker
  counts neither feedback nor checks. Only one budget for all of a link's traffic, and smaller headers, can leave room.
- **Width in a recovery is the largest remaining gain, and the largest harm to a crowd.** It needs probes far smaller than frames, and a measured link queue
  in place of the 8 s without spare capacity.
- **Pairs trade deadline for capacity.** No fixed margin suits both a thin private link and a tower.
- **`stalls_after_failover` passes by its seed.** On 135b294, 30 seeds have 24 `unexplained_loss` violations.
