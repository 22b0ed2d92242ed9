# Files and group calls on the second call core

All figures are from the simulator, while the rest of the core was still changing. Figures in one row come from one build; rows of
different tables do not compare.

## Files

[file-controller.md](file-controller.md) has since replaced the rules for a device with fewer than three peers.

**Problem.** The design caps every file by its link's allowance, which loses 30 to 75% at each delayed packet and regains 40 kbit/s per
second. That protects the calls of a cell. But a file beside one call on a link of its own had a utilization of 0.02 to 0.58, where the
first core has 0.93: the controller's own probing delays a packet, and the allowance never recovers.

`peak_elastic` at scale 0.02, seeds 1 and 2, and one phone with a call on 3 Mbit/s:

| Rule | On time | Steady frame size | Utilization alone |
|---|---|---|---|
| Always capped | 0.9884, 0.9879 | 72.5, 70.2 | 0.45 |
| Never capped | 0.9859, 0.9862 | 59.6, 58.3 | 0.92 |
| Capped once a queue appears at a rate that differs by 10% from the last | 0.9871, 0.9856 | 62.1, 59.3 | 0.92 |
| The same with 2% | 0.9875, 0.9852 | 64.7, 64.3 | 0.59 |
| The same with 10%, or after a long queue outside the startup | 0.9877, 0.9884 | 65.4, 66.1 | 0.92 |
| **That, and from the start on a device with three or more peers** | 0.9883, 0.9886 | 69.5, 70.2 | 0.92 |

Evidence alone comes too late: telling one's own queue from another's takes three queues, and each lowers the level of every call in the
cell. In `peak_tower_failure` that raised the mean gap from 26 to 42 ms. A device with three peers is taken to be in a crew, whose phones
share a cell. This is an assumption and not a measurement, so a crew's phone on a link of its own sends files more slowly than it could.

| Further rule | Why |
|---|---|
| A cap takes at most 8 Mbit/s, and less under jitter | One false sign of sharing left a lossy 30 Mbit/s path at 0.19 to 0.34. With the bound, six seeds have 0.90 to 0.93. A bound of 2 Mbit/s was no different in the peak. |
| The controller does not grow under a cap | Its startup doubled an unused rate. With the bound, that cost the peak 0.008 of its frames. |
| A path starts capped if its link has a cap, and stays so while it is at the cap | On 70 kbit/s, each new path and each expiry of the evidence sent a burst. On time: 0.59 to 0.90 before, 0.89 to 0.98 after. |
| A suspect path keeps its file | A new path restarts the rate, and transfers detect silence themselves. |
| A file that is relayed beside a call has its direct path checked | Relayed media suspends that path. 78% of the packets stayed on the relay; now 3 of 6,006 do. |

A relayed path reaches every link of the peer, so `FileChannel` makes one file path of each, and keeps their timeouts apart.

## Groups

This is the first design, whose fan-outs had no flows. [fan-out-flows.md](fan-out-flows.md) has what replaced it.

**Problem.** A fan-out request has no flow report, and what a call does after a timeout (copies, retransmissions, probes) is multiplied by
the listeners.

| Tried | Result |
|---|---|
| Each listener probes its relay and recovers as a call does | Six listeners on 128 kbit/s got 0.06 of their frames: a probe waited behind a request, and the recoveries filled the link. |
| **One prober per link for all relays** (`RelayProber`) | Its cost does not depend on the group. It favors the speaker's own homes, because the listeners' feedback reports any other relay. |
| A relay is suspect after one lost probe | Each random loss moved listeners to another relay, which holds their frames for one round trip. Now two must be overdue. |
| Missing feedback makes the path suspect | The feedback was lost at the failed relay, and all 15 listeners recovered at once: spans of 540 to 1,060 ms. Now it only avoids the hop. |
| Direct paths compete with relayed ones | Listeners moved to them one by one, and their packets made the queue that kept them there: gaps of 4 s. |
| No checks of direct paths | Nothing is left when the pool fails. They are checked as upkeep. |
| A listener's packet leaves when its feedback changes the packing | One request per listener. Packets now leave only with a frame. |
| Pairs of frames in every group | A listener with an uncertain clock lost every other frame. Without pairs on contended links, `peak_crew_channel` had a mean gap of 52 ms instead of 25. Now a group pairs there, and with six or more listeners. |
| A listener with little slack always gets a request at its own relay | Between two cellular links that is most listeners. Sparing contended links lowered the gap's p99 from 380 and 260 ms to 100 and 200. |
| No flows for handovers on contended links | No gain in the peak, and 28 failing fuzz seeds instead of 22 |

The copying relay is a home of the speaker, so the hop starts near the speaker and needs no estimator. A listener with less than 40 ms
between its path's delay and its deadline gets a request at its own relay, unless a link is contended. A packet is sealed once, so a relay removes the copy from a
standby link as it does for a flow.

A fan-out entry has one bit for a handover, which masks all links of the listener. The flow carries the frames while that would hold them.

## Open

- With six listeners on 128 kbit/s, six seeds deliver 0.81 to 0.996 of the frames. A listener that needs single frames gives the group a second request.
- About 4% of the group seeds fail a check of P2, mostly because a listener's clock margin or a change of its link makes the first frame of a pair late.
