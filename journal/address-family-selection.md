# Selecting the address family of a link

A dual-stack link sent in IPv4 until all its IPv4 bindings had timed out (core10-1, core10-5). Neither a delay nor a missing flow report counted.

| Option | Result |
|---|---|
| Send to each relay in the family of the binding there | Not built. A sender uses its peer's homes, where it usually has no binding. |
| A relayed path for each family | Not built. It doubles the paths and probes of every connection, for a fact about the link. |
| Compare the RTTs of the existing bindings | Not built. They are at different relays, so a near relay would pass for a fast family. It only decides whether to probe. |
| Ask one relay in both families at once | Chosen. Both requests meet the same relay and queue, so a difference is the family's. |

A failure needs an answer in the other family, and neither an answer nor a flow report in the sending one. A delay needs both answers, and is
judged against the least RTT, since a fair queue lets a probe pass the voice. The same relay is asked in both directions of a change, so that none oscillates.

The first version started only from flow reports, which a listener does not have. Its polls now count too.

The peak at scale 0.025, before and after. In an instrumented run of seed 3, the failure probes were sent 757 times, and neither rule changed a family.

| Seed | Gap p99 in ms | On time | Check bit/s | P2 violations |
|---|---|---|---|---|
| 1 | 100, 100 | 0.9881, 0.9881 | 650.761, 656.657 | 3, 8 |
| 2 | 140, 80 | 0.9851, 0.9858 | 676.578, 664.983 | 4, 12 |
| 3 | 80, 80 | 0.9868, 0.9861 | 633.51, 620.854 | 5, 27 |
| 4 | 80, 140 | 0.9816, 0.9828 | 662.724, 658.315 | 46, 35 |
| 5 | 40, 80 | 0.9878, 0.987 | 583.814, 589.317 | 31, 39 |
| 6 | 420, 500 | 0.9847, 0.9833 | 650.443, 667.171 | 52, 63 |

The mean on-time ratio is 0.9857 and 0.9855. The P2 violations are higher in five seeds, 184 against 141 in all, and six seeds do not tell
whether that is chance. If it is not, the probes should also be omitted while a link is crowded. No run has a safety violation, and seed 1 has one `call_stuck` after the change.
Of 250 fresh fuzz seeds, the same one fails before and after.
