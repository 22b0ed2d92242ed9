# No packet is faster than its route

With the [device clock](device-clock.md), 6 of 1,000 fresh seeds with hidden steps delivered a late frame, and 3 of 3,000 without steps. A trace printed each packet's
bound, the connection's ranges and the expiry offset, all relative to the simulator's true offset.

## The wrong assumptions

| Assumption | Seeds | Change |
|---|---|---|
| A lower bound holds until a packet contradicts it. A step that is shorter than the path's delay contradicts nothing. It narrows the proven range below any RTT, and the filter took that for precision and chose the midpoint. | 3207003, 3207184, 3207246, 3207557 | `OffsetLimiter` |
| The first round trip after an inferred step is symmetric. | 3101599 | The same, with no tolerance until the servers agree again |
| A reported outbound queue of 13 ms shows that the inbound direction has none. | 3100243 | The report must exceed 30 ms |
| A round trip that agrees with the servers confirms them. An inbound queue makes it agree with servers that missed a step, and it then replaced a faster one. | Found by `RecoversFromAHiddenStepWithSubmitTimesAndRareRoundTrips` | A slower round trip does not raise the offset |

The only sign of such a step is a packet that seems faster than its route's base delay. A route that was only measured in a queue gives the same sign when the queue drains, so
the answer must be harmless if it is wrong. The limiter therefore discards nothing, and only lowers the offset.

## Options

The sample has 481 seeds with hidden steps and 443 without: those of 6,000 in which the offset was ever too high, and every tenth. It contains every failure of the first row, so it
overstates each gain. "Unsafe" counts the packets that would have passed late, over 1 s after a step; "dropped" the packets within 94 ms that looked late.

| Variant | Late seeds, with steps | Unsafe | Dropped, with and without steps | Seed gate |
|---|---|---|---|---|
| No limiter | 16 | 734 | 29,627; 22,748 | Passes |
| A packet of negative age is a step | 14 | | 29,483; 22,650 | |
| The limit per route alone, with no tolerance | 8 | 482 | 32,013; 23,322 | |
| That, and a packet that beats its base delay discards the ranges | 5 | | 34,096; 24,872 | A new late seed without steps: the ranges were right |
| That limit, and a suspicion at each packet that beats its own route | 4 | 278 | 34,874; 25,988 | `unexplained_loss` in 58 seeds, against 49 |
| The limit with the full margin, also for the fastest route, and a suspicion | 6 | 286 | 32,773; 25,002 | 7 rows above their ceilings |
| Chosen: the limit only beyond the margin and jitter; a suspicion only if a packet beats every route | 8 | 477 | 31,836; 22,313 | Passes |

The gate's ceilings decided. A limit that acts on jitter changes the margin of most calls, and costs more frames than they allow. Several of its rows have no slack, so the last choices
(the tolerance of 5 ms, the 70 ms of a suspicion, where a base delay comes from) were made among variants that pass it. The figures below are from seeds that played no part in that.

| Seeds with a late frame | 0.3.0 | Without the limiter | With it |
|---|---|---|---|
| 3300001 to 3303000, with hidden steps | 10 | 18 | 9 |
| 3500000 to 3501999, without | | 1 | 1 |

It drops 4% more timely packets with steps, and 2% more without. At scale 0.0125, the steady share on time of `peak_overload` went from 0.460 to 0.440 and from 0.386 to 0.394 (seeds 9001, 9002).
`roamlink-sim-v2` had late frames in 10 of the first 1,000 seeds with steps, and in 3 of 1,000 without, while that core was being built.

## What failed

- **Deleting rules.** The hope was that the limiter would replace the filter's rules for steps. Without the shift by a confirmed route, 7 seeds were late instead of 5. Also without the lower
  offset of a new route, the idle RTT, or the restart at a jump of the servers' offset, 10, 9 and 8 were. All stay.
- **A suspicion on a new route.** Every move to a faster link then lost a round trip of frames.
- **The filter's base delay for the limit.** The filter explains a step as a shorter base delay, which hid the step and made a suspicion last forever.
- **A suspicion at any new fastest packet.** With 70 ms of jitter, a call lost 300 ms of frames. The packet must now beat the earlier ones by the margin.
- **One limit from the fastest packet of all routes.** It dropped 14% more packets with steps.

## What has no fix

A step of *s* together with a rise of the inbound delay by *r* gives the timestamps of a step of *s - r* and an outbound queue. If *s - r* is within the margin and jitter, no packet seems too fast,
and audio must continue behind an outbound queue. Frames can then be late by up to *r*, although the delay rose by less than the step. Seed 3207633 has a step of 218 ms and a rise of 211.
After a silence, the first packet is judged by bounds from before it, so a queue in that one packet suffices (3209030, 3208232). The checker exempts neither.

Of the seed gate's 102 exempt frames, 99 are those of seed 1411120, whose rise exceeds its step. Release 0.3.0 delivers 42 late frames in that scenario, and its checker counts them as violations.

The late frames without steps that were traced (3400353, 3000200) had 30 to 42 ms of asymmetry in the fastest packets, through a queue in every sample. P2 allows that, but the checker knows only the links' own asymmetry.

## The new core

On the same 2,000 seeds with hidden steps, the new core had late frames in 20 and the old core in 7. About 35 traces showed three kinds.

| Kind | Seeds | Change |
|---|---|---|
| A frame packet names no link of its sender, so it had a route of its own, without a base delay. A full packet that revealed a step limited no frame. | 3601640, 3601716, 3601843 | A relayed route is the relay and the local link, for all packets |
| A device starts or resumes behind a full queue. Its RTT of 200 to 400 ms recurs, so `DeviceClock` takes half of it for a base delay, and the servers' offset is up to 140 ms too high. | 3020232, 3020702, 3710283; with steps 3700063, 3701312 | If the RTTs of both devices to the server exceed 190 ms together, at most 70 ms count as their base delay |
| A step together with a rise of the delay | 3600599, 3601342, 3701898 | None; see above |

The second rule is a parameter of `PeerClock`, which the old core does not set. A distant path loses no lasting margin by it, because its own round trips still confirm its base delay.

The sample has 368 seeds with steps and 279 without: those of 10,000 with a late frame or an unsafe packet, and every twentieth. It overstates each gain.

| Variant | Late seeds, with and without steps | Unsafe | Dropped |
|---|---|---|---|
| Neither change | 38; 5 | 398; 54 | 27,060; 11,090 |
| The limit of 70 ms alone | 31; 2 | 334; 26 | 27,773; 12,138 |
| The same with 50 ms | 31; 2 | 322; 24 | 27,612; 12,180 |
| Chosen: that and the common route | 23; 1 | 275; 20 | 28,578; 12,624 |
| The common route only for the limiter, and not for the filter | 24; 2 | 306; 26 | 27,675; 12,295 |
| The common route, and a limit of 94 ms at any RTT | 24; 1 | 288; 29 | 28,287; 12,503 |

The common route alone took the late seeds from 18 to 11 of 3,000 with steps, but only from 20 to 18 of the next 2,000, where it dropped 9% more timely packets. Three other options were rejected:

- **A frame packet takes the sender's link of the last full packet.** It needs a table, and left 19 of those 20 seeds.
- **The links' pool delays as the base delay of a route without round trips.** With the common route, 9 to 11 seeds were late instead of 11.
- **The limit only if the servers' likely range is wider than 30 ms.** A full queue can be more constant than that. On a later build, 14 seeds without steps stayed unsafe instead of 8, of 20.

The figures below are from seeds that played no part in the choice. The target is no late frame, and it is missed.

| Measure | Before | After |
|---|---|---|
| Late seeds of 3800000 to 3801999, with steps | 14 | 7 |
| Late seeds of 3810000 to 3812999, without | 4 | 1, by at most 3 ms |
| Timely packets that looked late, of all packets without steps | 2.4% | 2.8% |
| Seeds with `unexplained_loss`, of those 5,000 | 471 | 508 |
| On time in `peak_elastic` at scale 0.0125, seeds 9002 and 9003 | 0.9893, 0.9891 | 0.9887, 0.9892 |
| The same in `peak_three_sites` | 0.8862, 0.9000 | 0.8811, 0.8968 |
| The same in `peak_overload`, seed 9002 | 0.3926 | 0.3959 |

None of those peaks had a late frame, before or after.

## Open

- A device can miss a step of about its link's delay if the link changes too. In seed 3208168, its offset to the servers was 40 ms wrong for 30 s.
- A queue in every round trip since a device started still makes frames late if the RTT stays below 190 ms (3710212 with the new core).
- If the servers show a step that the connection's stale proven range excludes, they are ignored (3300288 and 3300672 with the new core).
