# Rules against the failures of fuzz seeds

## Problem

The [seed gate](seed-gate.md) passes a change of timing only with a clear gain. The traces of about 100 failing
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

## Rules from single traces

With the rules above, six to ten small rows of the gate still exceeded their ceilings, and each broad change moved them to other seeds. The remaining
seeds were traced one by one. These rules act in few situations, so most have no gain that a sweep can tell from noise. They were selected on the gate's seeds.

| Rule | Seed | By itself |
|---|---|---|
| A link that returns repeats at once the proofs that left before the answered one | 488 | general 141 to 140 |
| A peer's link that gets its first reflexive address counts as moved, which resumes its routes | 488 | general 142 to 141, field 430 to 426 |
| The first proof on a link that returns is hedged | 4000280 | Not measured |
| A single delayed sample withholds no frame | `stalls_after_failover` | 30 seeds: `unexplained_loss` 20 to 12; field 425 to 432 |
| A group's speaker requests its standbys' proofs when a failure begins | 4000017, 4000520 | groups 51 to 45. On paths with a raised RTT it made six listeners on thin uplinks miss 0.99 in 34 of 60 seeds, against 14, so those are excluded. |
| An overload without a queue on the path does not override the receiver's objection to pairs | 3000163 with hidden steps | field 430 to 430 |
| Pairs stop for 10 s if the queue is level below 25 ms, except in groups | 3000173 with hidden steps | `call_stuck` 83 to 75 |
| The reply to a delayed copy does not replace the feedback on the timely route | 3100392 | field 429 to 432 |
| Files yield to voice on any local link | 3100392 | 3,000 fresh `field` seeds: 309 to 302 |
| No precautionary copy of a large frame over a link with a recent queue | 3000030 | field 431 to 424 |
| Jitter refuses no talkspurt of a call with a long deadline | `SlowPathTest` | Refused in 2 of 200 seeds, against 4 |
| A gateway above 100 ms is replaced until a call is timely, also in silence | 1000271 | 133 of 133 frames lost, to 22 |
| A frame that is late by under 4 ms on a path without jitter causes a round trip | 1000271 | Below the limit of 10% |

Not kept: prompt direct checks on all links in a recovery (general 142 to 130, the best remaining rule; with two of the rules above, 11 rows of the gate
exceeded their ceilings by chance, and there was no time to trace them); 8 ms more slack for pairs except after a move (6% fewer `impaired_audio`, but a late frame in 3100763);
leaving a full path for an idle standby, and pausing files after the peer's move (no gain).

## Together, on fresh seeds

135b294, then all rules with the new clock. No rule was selected on these seeds.

| Range | Failing | `slow_resume` | `unexplained_loss` | `impaired_audio` | `call_stuck` | `slow_recovery` |
|---|---|---|---|---|---|---|
| 60001 to 64000 | 46, 28 | 33, 23 | 17, 2 | 3, 3 | 1, 2 | 0, 0 |
| 1060000 to 1061099 | 19, 9 | 12, 8 | 10, 1 | 0, 0 | 2, 0 | 0, 0 |
| 3400000 to 3401999 | 258, 219 | 150, 114 | 167, 132 | 125, 108 | 38, 32 | 7, 5 |
| 4060000 to 4061099 | 48, 36 | 34, 20 | 15, 9 | **5, 10** | 0, 0 | 0, 0 |
| `carrier_rebinds_crew`, 501 to 566 | 31, 17 | 23, 15 | 26, 10 | 5, 3 | 0, 0 | 0, 0 |

Seed 3400353 has a late frame, which 135b294 does not. The gate's large rows now have a margin, but its rows with a ceiling of 0 to 5 have none: a change of
timing in most seeds will again exceed several.

| Case, as "Peak" above | Mean gap | p99 | On time | Violations |
|---|---|---|---|---|
| `peak_tower_failure` | 60, 60 | 560, 620 | 0.968, 0.970 | 618, 462 |
| `peak_half_capacity` | 1,211, 1,225 | 5,640, 5,940 | 0.701, 0.713 | 6,100, 3,705 |
| `peak_nat_rebind` | 98, 93 | 340, 300 | 0.977, 0.981 | 728, 450 |

The cost: on a device with voice in the last minute, a file almost stops for 4 s after the loss of a link.

## What the next call core needs

- **`slow_recovery` has no local fix.** Without any file bytes, 8 of 22 such seeds still fail. One call fills 84% of a 50 kbit/s link, and the checker
  counts neither feedback nor checks. Only one budget for all of a link's traffic, and smaller headers, can leave room.
- **Width in a recovery is the largest remaining gain, and the largest harm to a crowd.** It needs probes far smaller than frames, and a measured link queue
  in place of the 8 s without spare capacity.
- **On paths with an RTT above 150 ms, the lease ends before a failover is answered.** Frames are then held at 300 ms, after audio has already resumed.
- **Pairs trade deadline for capacity.** No fixed margin suits both a thin private link and a tower.
- **`stalls_after_failover` passes by its seed.** On 135b294, 30 seeds have 24 `unexplained_loss` violations.

## A relay that wins the return of a LAN

`test_better_link_that_appears_or_returns_is_used` failed once. When the Wi-Fi returned, one phone moved to a relay on it just before the direct
path was confirmed. That path had been answered before the failure, so its gain counted as drift, which needs 60 ms for a minute. A local direct path that
has failed since its first answer now replaces a relay on the same links with the ordinary hysteresis. The test then passed 16 of 16 runs, and the seed gate passes.
How often it failed before was not measured.

## Direct standbys in groups

The prompt direct check and the direct standby also applied to groups, and broke the control of `test_talkspurt_is_complete`: a speaker on 330 kbit/s with 16 listeners
had gaps of up to 790 ms. The standby now applies only to two-party calls, and in a group the check only to a recovery.

| Groups exempt from | That test, two runs each | Failing seeds of the gate's `groups` |
|---|---|---|
| Nothing | 0 pass | 12 |
| The prompt check | 0 pass | 12 |
| The check and the standby | 2 pass | 13; but hidden-step seed 4410445 has a late frame |
| The standby; the check is always paced | 1 passes | Above one ceiling |
| The standby | 1 passes | Within the ceilings |
| The standby, and the check outside a recovery (kept) | 2 pass | Within the ceilings |
| Those and the proofs at a failure | 2 pass | 17, above two ceilings |

The test is sensitive to load: with eight runs side by side, release 0.3.0 failed three of its four.
The kept variant was selected by these results. The late frame of 4410445 was not traced, and is probably clock-1, which that variant does not fix.

## An overdue report on a thin link

`test_speech_is_on_time_on_48_kbit_s` failed in 7 of 24 runs, and in 2 of 32 with 0.3.0. The new clock was the wrong guess: its margin stayed at 16 to 17 ms.
A trace of each frame's delay showed a cascade. One control packet delays the next frame by 10 ms, the listener reports that frame as overdue, and the speaker
answers with probes and a copy on the same link, which add 40 ms.

| Change | On time in 32 runs: least; median |
|---|---|
| 0.3.0 | 0.898; 0.990 |
| Periodic proofs one at a time, not in a burst (rejected: each of them starts the cascade) | 0.942; 0.983 |
| On a full link without an alternative, a report shows a loss only after 32 ms more (kept) | 0.963; 0.997 |

The seed gate passed with the kept change, and not with the other.
