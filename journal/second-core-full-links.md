# Full links on the second call core

At load 2.5 the second core delivered 0.42 of its frames on time, and 0.37 of those of emergency calls (seeds 5001 and 5002). This entry records why, and
which rules of [the design](call-core-design.md) changed.

**Method.** Figures are simulated at scale 0.0125, on seeds from 5001, which were also tuned on. Two numbers are the on-time ratios of
all calls and of emergency calls. Each datagram was tagged with its cause, and summed per shared link over 100 ms. One queue on one link moves the ratio
at half the capacity by 0.01 to 0.02, so smaller differences there are noise. Rows of one table share a build only where it says so.
The model was read, not rerun; its figures are those of its report.

## Result

Seeds 5101 to 5103, on which nothing was tuned, at commit 53f14785, which includes other work of the same day. The first core is that of commit 96007972.
**Only the frame size after the fault in `peak_elastic` meets its target.**

| Case | Second core | First core | Target |
|---|---|---|---|
| `peak_overload` | 0.575; 0.727 | 0.445; 0.445 | 0.72; 0.97 |
| `peak_overload_fixed` | 0.730; 0.860 | 0.544; 0.517 | 0.80; 0.97 |
| `peak_half_capacity`: on time; longest gap of each seed | 0.959; 220 to 680 ms | 0.740; 4,780 to 6,220 ms | 0.98; a p99 of 160 ms |
| `peak_half_capacity`: frames after the fault | 28 B | 30 B | 36 B |
| `peak_elastic`: frames after the fault; steady | 63; 69 B | Not run | 60; 72 B |

## Control traffic kept the queue full

In the overload, voice was 15 to 40% of a link's capacity, and checks alone 70 to 200%. Every timeout was the base RTT plus 13 ms, and the queue
that it allowed for was 0 after a silence. Each late answer caused probes, challenges and proofs, whose answers were late too.

A link now has a *backlog*: the peak of the queue that flow reports, trailers and proofs have met, halving every 2 s. One build, two seeds,
each rule switched off by itself:

| Rule that is off | `peak_overload` |
|---|---|
| None | 0.518; 0.513 |
| Requests cost once more per 2 ms of backlog, and optional proofs are charged | 0.435; 0.376 |
| No copies behind a backlog of 20 ms | 0.478; 0.432 |
| A relay's timeouts and proof requests follow its RTT | 0.495; 0.447 |
| The timeouts of bindings and registrations follow the backlog | 0.507; 0.466 |
| The changes of a queue are not jitter. They had raised the threshold from 4.5 to 11 ms. | 0.503; 0.494 |

**The largest single gain was a correction of this rule.** Responses first shared the rationed budget, so peers repeated their
challenges. A budget of their own raised the overload from 0.44 to 0.57, in a build that also refused new talkspurts sooner.

## Admission

A talkspurt was refused only after 800 ms of its own shortage, and started anew after 1 to 2 s. Now `ShortageMeter` accumulates the time with a
queue at the lowest level across talkspurts. On a *saturated* link the next queue refuses at once, at a random rate, and a crew carries
that state to its next link.

| Controller | `peak_overload` | Why |
|---|---|---|
| A shortage in proportion to the queue, after 100 ms | 0.42; 0.44 | Too weak while control traffic was unchanged |
| The peak of that, decaying by 0.2 per second | 0.49; 0.75 | The load swung between 35 and 100%, with a period of 6 s. Half the capacity fell to 0.86. |
| Random refusals while the queue grows (kept) | 0.57; 0.67 | |
| The same, and a slow integrator that refuses new talkspurts without a queue | 0.56; 0.70, or 0.52; 0.76 with twice the gain | It would refuse a single device for 20 s after one queue |
| An unmeasured talkspurt on a saturated link assumes the backlog as its queue (kept) | 0.59; 0.77, from 0.58; 0.68 | Talkspurts before their first report were 20 to 30% of a link |

The first two rows precede the budget for responses. Without further conditions, the kept rule refused single devices for jitter, for the
transmission time on a thin link, and for a route that had changed in a silence. So saturation needs 14 ms beyond the jitter, a
delay that varies, and a queue for a fifth of the time. Outside a crew, a call of normal priority yields only if its own frames are late.
Together with other changes, those conditions cost the overload about 0.04, and its emergency calls 0.15.

A refused talkspurt takes no samples, so its link had left saturation when it returned. Saturation now lasts 10 s. That raised the emergency
call of `test_emergency_on_full_link.py` from 0.90 to 0.95 (four runs) to 0.96 to 0.99 (three runs).

## Half the capacity

The steady state is 0.99. The losses are two to four queues of 10 to 60 ms per link in the 10 s after the fault.

| Cause | Rule | Gain |
|---|---|---|
| Each talkspurt started at level 0 and rose by 1 per second, whatever the link had sustained | The *ceiling* outlasts silences. Talkspurts start at 0.7 of it. | Steady frames of `peak_elastic` from 64 B to between 67 and 70; none at half the capacity |
| A queue of 10 ms made speakers suspect their relays. Their copies and handovers raised the load from 106 to 154% within 200 ms. | Report timeouts grow by up to 30 ms as the ceiling falls | 0.944 to 0.957, on four seeds |
| A phone that attached behind a queue took it for the base delay, and searched for direct paths: 40% of the link in the overload | For 5 s, the base RTT is at most 20 ms above that of the crew's previous link | 0.933 to 0.944, with a cap of the flows' RTTs |
| The first phones on the new link rose to level 0.5 before the rest arrived | A crew from a full link starts congested | 0.925 to 0.946, with more packing |
| Standby copies took 10 to 15% of a full Wi-Fi | None below a ceiling of 0.65 | 0.943 to 0.955 |

## What failed

| Attempt | Result |
|---|---|
| Level 0.1 for 2 s after every move | 0.949 instead of 0.944, but frames of 48 B instead of 61 in `peak_elastic` |
| A decrease of 10% on delayed packets below the threshold | No gain; frames of 54 B |
| Longer margins for overdue packets and listeners | No change |
| A higher cost of requests for 2 s after a move | No change |
| No refusals at half the capacity | 0.934 instead of 0.920 with the old admission |
| Outside a crew, sending frames that are estimated up to 20 ms late | 130 instead of 140 failing field seeds of 1,200, but 115 instead of 113 of 1,000 others, one with a late frame |
| Outside a crew, no third frame, and only the reported slack | 119 instead of 121 failing field seeds of 1,000 |

## Open

- At the lowest level, the attachment of a region still fills its fallback link for a second. A third of the frames cannot be paired within the deadline.
- In the overload, the fallback uplink keeps a queue of 300 ms for 3 to 4 s, of which voice is a third. Most losses of emergency calls are presumably there.
- At load 2.5, proofs, reports and checks take about half of a link even while its queue is short.
