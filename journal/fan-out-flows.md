# Fan-out entries are flow packets

All figures are simulated unless stated. The rest of the core changed between steps, so only the figures of one row compare.
A failing count moves by about 4 in 800 seeds after any change of timing.

## Problem

Of the group seeds 4060001 to 4060400, 22 failed, and 7 with `tuning.uses_fan_out=false`. The traces had one cause. A shared packet belonged to no flow, so the speaker
never learned that a relay could not deliver it, and could not hand over its unanswered media. A prober for all relays, end-to-end feedback and one flag per entry
stood in for both, in 460 lines. Every improvement of flows passed groups by.

## Options

| Option | Verdict |
|---|---|
| A probe per listener beside the request | 55 bytes each, and it does not cross the hop between the relays. Tried before: 0.06 of the frames on 128 kbit/s. |
| No fan-out for small groups | Triples the uplink of a crew of four. |
| The listener's relay reports to the speaker's address | A NAT filters it, and the address is unproven. |
| **Each entry is a long flow packet, and its report returns through the speaker's binding at the copying relay** | 4 bytes more per entry and 13 per request. The copying relay keeps no state for it. |

The listeners' reports do not feed the link's estimator, because they repeat one sample and include the hop. One probe per link does.

## Steps

| Change | Before | After |
|---|---|---|
| Entries are flows | 22 of 400 seeds | 16 |
| A link on which a request takes 10 ms is *thin*: all listeners keep pairs, and an unanswered request waits one more round trip | Six listeners on 128 kbit/s, six seeds: 0.93 to 0.96 on time | 0.990 to 0.999 |
| A probe behind the requests measures that time. The routes' RTTs took distant servers for a thin link. With it, a hop that is measured to be late is avoided also on a contended link. | Lab, a near relay crashes: a gap of 1,980 ms in 4 of 4 runs | At most 300 ms in 3 of 3. The thin link has 0.997 to 1. |
| Pairs are no longer forced on a congested link | `peak_crew_channel`, scale 0.0125, seeds 5001 to 5003: 0.9856 on time, 155 violations of P2 | 0.9872, 19 |
| After one failed hop, a small group uses no hop for 10 s. Under a partition, each further hop cost a timeout. | 47 of 800 seeds | 37 |
| Packing subtracts the lead of a faster copy from the reported slack | 37 of 800 | 33 |
| A handover says how long its media has paused. A record from a past failure held the first frames of later talkspurts for a proof. | | Repairs the two seeds that showed it; the count did not move |
| A faster link keeps a copy after a failover, a small group copies to a direct path in a recovery, and the reported slack overrides an estimate that would drop frames (together) | 34 of 1,200 seeds, with 36 slow resumes | 32, with 26 |
| A thin link always takes pairs, from 14 ms. The time is the interval between the reports of a leading and a trailing probe. One probe took a longer route after a move for a thin link. | 19 unexplained losses in 1,200 seeds | 16 |
| A call list that still waits for the link's budget goes ahead of a talkspurt. A new key had waited for 1 s behind handshakes, and the listener could open no packet. | 12 frames lost in seed 4000051 | None |
| A frame that is late by less than the estimate's uncertainty is sent, unless the link is congested | A stuck call in seed 4000089 | None; the count of 1,200 did not move |
| A small group takes no pairs on a link that has met no queue | 32 of 1,200 seeds; `peak_crew_channel`, seeds 5031 to 5033: 0.9836 on time | 29; 0.9865 |
| A small group packs by the smaller of the last two reports of the slack | 29 of 1,200 seeds | 24 |

## Gateways

| Observation | Cause and rule | Result |
|---|---|---|
| With 45 ms of jitter, a client lost 43 to 98 frames in 55 s | The step detector took jitter for a longer route, and the restart erased the jitter estimate, so the link looked congested. A step must now exceed the jitter, and a new route keeps it. | At most 6 |
| A call with 7 ms of slack lost 180 ms after 25 s | Drift widened the clock's margin, and only a late frame caused a round trip. Now the possible drift does. | No loss |
| Under a steady overload by clients, the gateway lost 16 to 23 of its own frames | The limiter followed decreases of the level, which end at 0; the gateway spent its slack on pairs; and reports became rare. Now any queue counts, the gateway keeps 50 ms of slack, and reports stay at 40 ms. | At most 8 in 14 runs |

## What failed

| Attempt | Result |
|---|---|
| Waiting one more round trip on every single link, not only a thin one | A failure of all servers cost 360 ms. |
| Pairs by the level instead of by contention | 37 against 37 of 800 |
| No pairs for 10 s after a late one | 32 against 32 of 1,200 |
| Crews open direct paths at once, as a device on its own does | 28 against 35 of 1,200 seeds, but `peak_crew_channel` fell from 0.9866 to 0.9792 on time. Outside the settling time only: 31. |
| A search for direct paths also on a congested link; checks of a group's direct paths at the priority of a recovery | 35 and 33 against 35 of 1,200 |

## Open

Of the fresh group seeds 4080001 to 4081200, 32 fail (2.7%), against a target of 0.4%. On 800 earlier seeds, more than half as many failed without a fan-out. The kinds, by frequency:

- Every relay fails soon after a move, and no direct path is open yet. Opening them sooner costs the peak; see above.
- On asymmetric links, the listener's clock margin rejects frames of 65 to 85 ms.
- A listener is found late at its new NAT mapping, or after a long outage.

A request has 4 bytes more per listener than that of the first core, so single frames of 80 bytes for six listeners no longer fit 128 kbit/s. On links of 20 ms and more, the first frames
of the pairs are then late: `tests/known_issues/group_call_on_slow_uplink.toml` has 0.74 on time, and 0.49 with 25 ms, where the first core has 1 (three runs each).

A speaker behind a gateway still sends a packet per listener.
