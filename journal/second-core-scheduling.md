# Estimation, scheduling and admission in the second call core

This entry records how the rules of [the design](call-core-design.md) for links, frames and refusals changed once they ran in the peak.

**Method.** Figures are simulated at scale 0.0125, which is one region of 500 phones, and pool 3 to 6 seeds from 5001 or 5011. "Gap" is the mean / p99 in ms of the streams
that talk through the fault. There are 60 to 190 of those, so a p99 is their worst or second worst. One region that tips into a queue moves it by hundreds of milliseconds,
and moves the on-time ratio at half the capacity by 0.03. Rows of one comparison share a build and seeds. Different comparisons do not, because the rest of the core changed between them.

## Result

Scale 0.05, seeds 5021 and 5022, on which nothing was tuned, at commit d2f77e72. **No gap target is met.**

| Case | Gap p99 / max (target) | Span p99 (target) | On time (target) | Other (target) |
|---|---|---|---|---|
| `peak_tower_failure` | 520 / 1,700 (60 / 300) | 660 (300) | 0.983 (0.988) | |
| `peak_elastic` | 120 / 140 (60 / 300) | 260 (300) | 0.988 (0.988) | Frames of 61 B, and 63 steady (60, 72) |
| `peak_half_capacity` | 4,760 / 5,860 (160) | 5,800 (500) | 0.84 (0.98) | Frames of 25 B (36) |
| `peak_overload` | 9,200 | 10,120 | 0.31 (0.72) | Emergency calls 0.31 (0.97) |

On the seeds that were tuned on, the reference had a p99 of 80 to 200 ms and 0.987 to 0.988. That flattered it: those regions happened not to tip.

## Why the product is behind the model

The model's control traffic is 5 to 7% of its call bytes. Here it takes 20 to 30% of a link after the fault, so the reference's load of 0.6 fills Wi-Fi and the fallback network to about 95%.

| Cause | Evidence |
|---|---|
| Link reports | 52 B every 120 ms per listening link, plus four at each unmarked end of a talkspurt: 9 to 12% of an uplink at half the capacity. The model has 46 B every 160 ms, and piggybacks them. |
| Proofs, keepalives and registration | Three relays per link instead of two, with hedges and probes of the other family. About 20% of the fallback link in the second after most phones attach. At load 2.5, calls being set up in silence fill 80 to 110% of the links before anybody talks. |
| Delay still acts as failure | In a growing queue, reports are overdue, and relays suspend listeners and ask for proofs. On one Wi-Fi at 95%, copies rose from 5 to 13%, checks from 8 to 16% and feedback from 8 to 14%, and every stream on it lost 400 to 540 ms. |
| Packing is often impossible | With the 16 ms margin, a base delay above 62 ms leaves no room for a pair. That is about half of the frames of phones that have just moved. A link that attaches within a queue also measures the queue as base delay. |
| A dead relay | It hits 1 in 30 streams, so it alone decides the p99. It costs 100 to 180 ms: the request interval, a round trip, and without a copy through a second relay the round trip of a probe. |

Next steps, in the order of their expected gain: link reports that ride on the listener's own flow packets or feedback; a timeout that follows the queue's gradient; steady standby
copies through a second relay, which would hide a relay's failure from speakers with two links.

## Rules that stayed

| Rule | Without | With | Case |
|---|---|---|---|
| A shortage needs 20 ms of excess, not 2. A call with 60 ms of slack was refused for a queue of 10. | Gap 124 / 2,880; 0.978; 22 refusals | 45 / 260; 0.982; none | Elastic |
| Voice prefers the relay to a direct Internet path. A direct path has larger headers, needs checks, and fails over in 100 to 160 ms. Measured for all links; see below. | 50 / 220; frames 45 B; 51% relayed | 22 / 140; 56 B; 68% | Elastic |
| The file allowance applies to every device with calls, and probes measure a link that carries only direct files. Measured together with the listener's reported base delay and the full start level of quiet links. | 33 / 400; steady frames 54 B | 22 / 140; 72 B | Elastic |
| A crew's files are capped from their start, not after evidence of sharing | 42 / 200; 712 violations | 26 / 100; 193 | Reference |
| A relay requests link reports at most every 100 ms, not 60 | 32 / 160; 0.9855 | 24 / 180; 0.9876 | Reference. Elastic did not change. |
| A recovery copies through a second relay, and a congested link requests reports every 80 ms, not 160 | 45 / 180; 0.9853 | 25 / 100; 0.9871 | Reference |
| A link *settles* for 5 s after a move: pairs, rarer reports, no growth of files, no announcements | 29 / 200; 0.981 | 28 / 100; 0.988 | Reference. The delay before a shortage was 1 s without and 0.8 s with. |
| Behind a queue of 20 ms, frames are packed although the oldest may be late | 32 / 300; 0.979 | 29 / 200; 0.981 | Reference. Two more frames were measured; one stayed. |
| A scarce link packs without a reserve, and takes no copies through a second relay | 0.872 | 0.889 | Half capacity |
| A first refusal lasts 1 to 2 s, not 2 to 6. Measured together with a settling level of 0.1, which gains about 0.02 alone. | 0.889; gap p99 6,440 | 0.926; 1,200 | Half capacity |
| A flow's first baseline is placed by its RTT. Before, a phone that began to talk in a queue of 300 ms saw none. | 0.901; 2,043 violations | 0.881; 980 | Half capacity. It refuses more, and sends fewer late frames. |
| The allowance lasts 60 s after contention, not 20. At its end a file doubled into a full link. | Five streams lost 360 to 480 ms at 36.9 s of seed 5014 | 20 / 100 | Elastic |
| A third frame is packed only if it is smaller than the headers | 0.91 | 0.98 | `thin_links`. Measured together with the next rule. |
| After a failover, frames keep to level 0.1 for 400 ms, and their link takes one copy and one retransmission | Gap max 1,800 | 800 | `crew_fills_tower`, whose limit is 600 |

**Relay or direct path.** Preferring the relay everywhere is the best for the gap (21 / 80, against 34 / 160 for a rule by contention), but would end direct calls on idle networks. The rule by contention
stayed, and its leaks were closed one by one: it looks at both links of a device, at a listener whose standby takes no copies, and waits for 1 s of voice before it checks a pair.
The difference was then within the noise, with 64% of the frames relayed against 67%.

**Outliers.** The simulator's links have none, and real ones do. With one delayed packet as contention, files beside a call ran at 0.2 to 18 kB/s in the lab, and calls never became direct.
Contention now needs two delayed packets within 300 ms, only a queue takes files below 64 kbit/s, and a device with fewer than three peers is capped only while congested. Counting every
delayed packet again made no measurable difference in the peak.

## What failed

| Attempt | Result |
|---|---|
| Unmeasured links start at the full level | The short talkspurts of the warm-up, each on two links, collapsed half the capacity. A link now needs 5 s of voice without contention. |
| An overload mode above 60 ms of queue: a thirtieth of the recovery budget, no optional proofs, one overdue report, refusal at once | Overload 0.41 to 0.43, against 0.42; emergency calls 0.41 to 0.44, against 0.35; half capacity 0.85, against 0.88. The traffic that remained, mostly proofs and reports, still filled the links. Not kept, and never committed. |
| No refusals | Half capacity 0.87, against about 0.88. The same frames are late instead. The model has 0.989. |
| Faster growth: 5 s of congestion at most, 300 ms after a delayed packet, 16% per second | Elastic frames of 64 / 68 B instead of 60 / 59, but half capacity 0.825 instead of 0.872 |
| A congestion of 0.3 s per millisecond of excess, so that copies return sooner | Reference 58 / 640, against 44 / 180 |
| No packing reserve at any level below 0.2 | Chopped speech: span p99 500 and 193 violations, against 400 and 85 |
| Pairs for 10 s after any contention | No change |
| A settling level of 0.1 | Half capacity 0.929 instead of 0.905, but the full bitrate would take 6 s after a move to an idle link |
| Copies through a second relay on scarce links too | Did not shorten the tail (30 / 200), and one set of seeds collapsed (103 / 1,160) |
| A device on its own obeys the least reported slack of 10 s | `thin_links` stayed at 0.98. Single frames and their reports fill 80 kbit/s. |

**A wrong guess:** that direct checks cause the collapse at half the capacity. They are visible in every trace, but with them gone it remained.

## Open

- The baseline ignores the size of packets. Below about 300 kbit/s, the transmission of a pair counts as a queue.
- An emergency call on a link that it overloads alone gets 0.04 of its frames, against 0.25 with the first core. Allowing it to pack changed nothing.
- With 45 ms of jitter, a talking gateway loses 21 to 125 frames, against a limit of 15.
