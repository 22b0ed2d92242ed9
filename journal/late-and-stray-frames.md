# Late and stray frames of the second core

Before the second core replaced the first, it had violations of P1 in overloaded peaks, and late frames in peaks and after hidden clock steps. Each was traced
with the true offset printed beside every bound. All peaks here have scale 0.0125 unless noted.

## Stray media

Each mechanism gave the new owner of an address a second 300 ms. Each occurred in one run, so the evidence for a fix is its trace and its unit test, not a rate.

| Run | Mechanism | Change |
|---|---|---|
| `peak_overload`, 880303, scale 0.05 | The listener proved its new address to one relay, whose report cleared the speaker's record. Its proofs to a second relay were lost. | A relay reports a link as suspended for 5 s after a move with unanswered media |
| `peak_half_capacity`, 5007 | A report over a fast uplink dated media that had waited 280 ms in a slow one. The handover then took the slow uplink, whose queue the estimator had forgotten. | The ledger subtracts the longest recent transit, and the handover adds the queue that proofs have met |
| `peak_overload`, 5004, equal clocks | Lost packets kept a flow open at the speaker, while the relay forgot it and its handover | The handover is repeated unless a packet of the last second was answered |
| `peak_overload`, 5003, equal clocks | A queue on the listener's uplink gave a file the limit of a slow path | The speaker allows that limit only by the base delay |

Rejected without a run: counting all relayed media as unanswered at every other relay, as direct paths do. It is simpler, but each change of relays would wait for a proof.

What remains: a packet that waits in an uplink queue of unknown length carries an age that is too low by that wait. Only a clock common to the speaker and the listener's relay would show it.

## Late frames without a step

| Run | Wrong assumption | Change |
|---|---|---|
| `peak_half_capacity`, 5007 and 5009: all four traced streams | An RTT that equals the base delay plus the reported outbound queue shows that the inbound direction has none. A draining queue passes through that value. | The inbound delay must also be within 10 ms of its lowest |
| `peak_overload`, 5005, equal clocks | Queues in both directions do not last 10 s. They lasted 14, and became a base delay of 129 ms. When one drained, the offset rose by 104 ms. | A path's base delay rises only within a likely range of 30 ms |
| Fuzz seeds 3000200, 3000245 | A narrow proven range shows a usual RTT. Packets of a draining queue narrow it too. | Its midpoint counts only if a round trip had that width |

The clock was suspected of causing `slow_recovery`. With equal clocks, it dropped 0.1 to 0.4% of the frames that arrived within 90 ms in five seeds of `peak_half_capacity`, and 0.3 to 0.6% in three of
`peak_overload`. That is too little to explain those runs' losses.

## Late frames after a hidden step

On 5,000 seeds with hidden steps, with a checker that took no earlier queue for a rise, 12 seeds had a late frame before these rules and 2 after. The rules were chosen on those seeds.
The table has the seeds that return, of 23 known ones, if one rule is removed. Any change of timing moves them.

| Rule | Seeds |
|---|---|
| A lower offset applies to waiting frames | 3 |
| A backlog waits until its newest packet has arrived. This was measured with 12 ms; 5 ms keep `RecoveryTest`'s 160 ms. | 3 |
| A device that has discarded its bounds restarts the connection's | 3 |
| A relayed packet that beats the links' pool delays needs a round trip | 2 |
| One route's limit applies to all | 1 |
| Until that restart, the servers' lower offset counts | 1 |
| The limiter's tolerance ends at the base delay | 1 |

On 2,600 seeds without steps, `slow_resume` rose from 46 to 50 seeds and `unexplained_loss` from 50 to 52. With steps, they rose from 140 to 145 and from 263 to 279 of the 5,000.

| Attempt | Result |
|---|---|
| A round trip whenever the first packet after a gap beats its route's base delay | `unexplained_loss` in 63 seeds without steps. A relayed route includes all links of the sender, so a faster link looked like a step. |
| The links' pool delays as the limit of a route without round trips | No seed |
| The link estimators' queues as reported asymmetry | Two seeds, apparently through timing alone |

The limit of 70 ms for distant servers silenced direct calls beside a queue in the pool. A round trip of at most 180 ms now lifts it, and a direct path's first base delay excludes a reported outbound queue.
Together they took `QueueSweepTest` from 18,138 dropped frames to 15,667; the first core drops 7,150. Most of the rest is dropped or sent late by the speaker.

## The checker

It exempted any lateness up to the step if no *feasible* path was faster, which an outage satisfies. It now measures the rise over all paths. Two exemptions beyond P2's text stay, counted as
`late_frames_beyond_p2`, because seeds of the gate have them and no receiver can avoid them.

A step of *s* at the speaker subtracts *s* from every inbound delay that the listener sees, and adds it to every outbound one. So the delays (*b* + *q*, *b* + *r*) with a step give the timestamps of
(*b* + *q* - *s*, *b* + *r* + *s*) without. For *q* of at least *s*, less the margin and jitter, the second is an ordinary outbound queue, behind which audio must continue. Nothing in this depends on when *q* began.

| Seed | Step | Inbound delay | Without the exemption |
|---|---|---|---|
| 1411120 | 193 ms | The base delay rises by 187 ms | Fails on both cores |
| 3000013, 3000049 | 55 and 179 ms | A longer queue, from before the step or across it | Fail or pass with any change of timing |

## Frame packets

Finding 9 of [call-core-design.md](call-core-design.md) asked to send the refusal of frame packets at once. It is now announced at half of the limit instead, so ordinary feedback carries it before any frame is refused.

## On fresh seeds

| Runs | Violations of safety |
|---|---|
| 3,100 fuzz seeds without steps | None |
| 3,001 with hidden steps, half of them with thin or shared links | 5 seeds with late frames and 1 with stray media, all on such links |
| 20 seeds of `peak_overload`; 4 each of `peak_overload_fixed` and `peak_nat_rebind` | None |
| 8 seeds of `peak_half_capacity` | Late frames in 6007: one round trip matched a stale report of an outbound queue |
| One seed of 12 other peaks | One frame 0.4 ms late in `peak_asymmetric`, 6201: a link had become 10 ms faster, and its path kept the former base delay |

Three of the five late seeds were traced: in each, a queue or a rise of the delay hid the step. In seed 3800965, a file went to an address's new owner for 395 ms over a direct path whose every measured RTT exceeded 220 ms.
P1 allows that, but the checker estimates the RTT from the forward direction alone.

A round trip that matches a report must now do so again after 100 ms. Two seeds of the gate showed further causes. In 1000750, a retransmitted answer to the handshake counted as base delay, because the peer's
pool delay was unknown; only the local one counts now. In 3000245, one round trip in the tail of a reported inbound queue raised the servers' offset. Ignoring such a round trip dropped 47 timely frames in
`DeadlineTest`, and lowering it by 5 ms dropped 5. It is now lowered by 5 ms and repeated at once, which drops none.

In seed 3000087 with hidden steps, a relay restarted after stray media, and its report of no suspended link cleared the speaker's record. A report without a deliverable link now clears no record that has expired.
Seeds 3000010 and 3000013 of that range fail with some timings: a queue of at least the step hides it, and the checker exempts that only in uninterrupted talk with a delivered frame.
