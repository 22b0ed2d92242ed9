# Why fuzz seeds fail on the second call core

**Problem.** At commit 96007972 the core exceeded 28 rows of the seed gate. It failed 54 of 5,500 basic seeds, 142 of 1,133 field seeds and 125 of
1,002 with hidden clock steps.

**Method.** A script traced each failing seed at its first violation, and counted why its frames were lost: dropped or refused by the sender, held by a
relay, sent to a dead server, late by packing, or rejected by the listener's clock. Unless a row names others, the seeds are outside the gate: basic from
60001, field 3060001 to 3060600 and 3061001 to 3061600, hidden steps from 70001. Any change of timing moves a count of 1,200 field seeds by about 6. Other
parts of the core changed between rows, so only the two figures of one row are comparable. A rule without figures repaired the seeds whose traces
showed it, and was not measured by itself.

## Rules that stayed

| Cause | Rule | Failing seeds without, with |
|---|---|---|
| A hidden step of the listener's clock looks like a downlink queue of up to 255 ms, so the speaker drops frames until the next proof | The relay compares the reported queue with its own round trips. If they contradict it, it reports no queue and requests a proof. | Hidden steps: 36, 21 of 400, with the next three rules |
| Packing spent all of the reported slack, and forgot it after 2.5 s | It keeps 4 ms of it, and 10 ms more before the first report | |
| With the pool down, frames tried each dead relay in turn beside a leased direct path | A recovery copies to that path. A working direct path yields only to a relay that has answered. | |
| After a step or a suspend, the round trip went through a dead relay, or waited for the recovery budget | The challenge returns on the route of the frames | |
| Two delayed packets made a link congested, and packing then ignored the listener's slack | Only a queue above 10 ms within 5 s allows that. Two reports of at most 8 ms of slack count as late frames. | Basic: 23, 16 of 2,500 |
| The margin of a new clock estimate rejects the first frames on a slow path | Up to three round trips in silence. Late frames start a search for direct pairs, and a link that only receives sends no responses. | Basic: 20, 16 of 2,500. Field: 183, 178 of 1,400 |
| After a move, no direct pair was opened for 10 s, and the pool failed meanwhile | Outside a crew, and without a queue, candidates are announced and one pair is opened at once | Field: 134, 125; `slow_resume` 72, 52 |
| On a thin link, the transmission time of a pair makes its first frame late | Outside a crew, packing reserves the measured queue, and a call is refused only if its frames would be late | Field: 158, 147; `unexplained_loss` 102, 81 |
| The false queue still arrived in feedback and in the standby's reports. Frames that arrive during the round trip after a step were lost, although the last two are still on time when it ends. | Only checked reports raise the queue. The listener keeps four rejected frames, and evaluates them again after the response. | The gate's hidden steps: 80, 47 of 1,002 |
| A flow report that had waited through a stall of the process measured a queue | Reports are timed by their arrival | `StallOfBothEndsKeepsTheFullBitrate` |
| Frames left the only timely path for one beyond the deadline that had answered first, or for a preferred relay that then needed a proof | They stay. A failed relay is retried while only slower paths work. | `stalls_after_failover` |

## Thin links: what failed

Half of the field scenarios have a shared link of at most 200 kbit/s, and they give three quarters of the failures. In two thirds of the failures such a
link is more than 60% full, and much of that is checks, copies and files. That suggested a missing estimate of the link's rate. **The guess was wrong.**

| Experiment | Failing of 1,200, before and after |
|---|---|
| The simulator tells the core the true rate. A thin link costs more, takes no copies, counts as congested and has a quarter of the control budget. | 146, 142; 138 with only the cost and no copies |
| One class of packets takes no capacity: checks, feedback, files or copies | 144, and 133, 135, 130 or 137 |
| No packet but a first copy of voice takes capacity | 144, 97 |
| The sender drops only after 300 ms of lateness, never for a queue, or in proportion to it | 144, and 151, 144 or 145 |
| No refusals, and hardly any drops | 144, 138. `unexplained_loss` falls from 79 to 56, but the same seeds fail other checks. |
| Request timeouts of 150 ms above the RTT | 157, 159 |
| No steady copies | 157, 168 |

Each of these seeds talks for 40 s near the limit of its deadline or capacity, and fails in several ways, so removing one cause repairs few. Of those that
fail without overhead, about a quarter lose all servers within seconds of a move, and a tenth are refusals. Most others have a path within 10 ms of the
deadline, where the transmission time on the return direction biases the listener's clock.

Other attempts:

- **Packing beyond the slack only in a crew.** The longest gaps of `crew_fills_tower` rose from a median of 440 to 1,660 ms, because its phones have one peer each.
- **Never packing beyond the slack.** It repaired 7 field seeds, but `peak_half_capacity` fell from 0.919 to 0.895 on time (scale 0.0125, six seeds).
- **No late frames as measurements while a timely direct path is suspended.** On time 0.9125 against 0.9114 in `stalls_after_failover`, with three times the violations. Commit 9e0df17d.

## Open

- When both ends lose Wi-Fi, frames take a relay by the delay to the listener's failed link, and that media suspends the direct path that is in time.
  Over six seeds, `stalls_after_failover` has 0.915 on time and 44 `slow_resume` violations. The first core has 0.931 and 6.
- The targets of 0.1% of basic and 1.5% of field seeds are not met.
- An emergency call that overloads its link alone gets 0.19 to 0.27 of its frames over five seeds, against its test's limit of 0.25 on seed 1. The
  transmission time of its pairs passes for a longer route, which ends the packing.
