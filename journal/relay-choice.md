# Relay choice, distant relays and dead relays

All figures are simulated. Peaks are at scale 0.0125, on seeds 5001 and 5002 unless stated. Other parts of the core changed
between steps, so only the figures of one row share a build.

## Three sites

**Problem.** `peak_three_sites` had 0.877 of its frames on time, against 0.946 with the first core. Once a region's site has failed,
every relay adds 40 ms, so most calls within a crew need a direct path. Traces showed six causes.

| Step | On time | Reattached streams |
|---|---|---|
| Start | 0.877 | 0.67 |
| A relay's distance is that of the home in its zone, and a silent home puts its zone in doubt. A listener reports its delay to the relay that it answers; before, the detour counted twice. A connection keeps direct paths, and announces new addresses at once, unless *two* relays meet the deadline. | 0.911 | 0.80 |
| Searches skip links and relays in doubt, and wait for one RTT. A request for challenges needs no response, and none is sent for a pair whose NAT is open. One connection's probes measure a link for all. | 0.938 | 0.89 |
| That request carries the candidates. Silent connections prepare direct paths only from the top quarter of the recovery budget. A relay that awaits the proof for a handover counts as working. Packed direct frames request feedback in time for a second request. | 0.963 | 0.95 |

The target of 0.98 is missed. A mover needs five one-way trips before its first direct frame, and new calls have 0.77.

**Wrong guess: the recovery budget is too small.** Single traces showed responses that waited 800 ms for it. Three times the budget
gave 0.941 against 0.938, because the checks then filled the link. The order within the budget mattered, and not its size.

**Cost.** The rule of two relays lowered `peak_asymmetric` from 0.976 to 0.968: there the access links are slow, and a direct
path is only 2 ms faster. A connection now remembers what a direct path has gained, and needs none below 8 ms. That gave 0.974.

## A NAT rebind of a speaker

A flow needs no fixed address, so a speaker never noticed its new mapping, and its bindings stayed stale until the next proof.

| Option | Seeds of `carrier_rebinds_crew` with `unexplained_loss`, of 66 (ceiling 22) |
|---|---|
| None | 48 |
| The relay compares the source with the speaker's binding | Not built: with 30 servers, the listener's relay is rarely a home of the speaker |
| A proof at the start of each talkspurt | Not built: 127 bytes each, and blind to a rebind during the talkspurt |
| **Two bytes of digest in a flow's first reports to an address** | 20 |
| The same, and an unanswered challenge of an open direct pair verifies the mapping | 16 |

## The end of a hold on a slow tower

In `crowded_tower_return`, every connection searched through all relays of its peer each second, which offered the link over four
times its capacity. Calls expired on phones that had heard nothing yet, or had no sample of the queue.

| Step | Seeds with `early_close`, of 33 |
|---|---|
| Start | 13 |
| Any datagram from a relay shows that a link has returned, and not only an answered proof | 5 |
| After an outage of its own links, a device asks its homes once per link, and each connection tries one relay | 3 |
| A link that returned less than 10 s before the expiry extends the hold once, with or without a sign of overload | 0 |

## A dead relay

The gap is the wait for the next request, a round trip to the relay, and often a round trip from the second relay to the listener:
the handover says that media has been unanswered for nearly 300 ms, so P1 makes that relay wait for a proof. The figures are the mean
gap of the streams that lose frames when a whole zone dies in a peak, on seeds 5003 to 5005. Each has 40 to 60 samples, so
differences of 10 ms are noise.

| Change | Without | With | Kept |
|---|---|---|---|
| Reports every 40 ms unless the link has a backlog | 94 | 68 | No. It cost `peak_half_capacity` about 0.015, and gained only 7 ms once a full link copied through a second relay. |
| The age in a handover excludes the hop to the first relay | 91 | 79 | Yes |
| No second relay and no retransmission for 400 ms after a failover of links | | | No. `crew_fills_tower` fell from a mean of 470 to 120 ms, but the longest gap of `stress_double_failure` rose from 120 to 260 ms to 160 to 480. |
| A relay requests link reports by the peak RTT | | | No. Keeping a working relay against a cheaper one that has not answered repaired the same test of a link with jitter. |

The target of 60 ms is missed for these streams. Hiding a relay's death needs steady copies through a second relay, and so a
handover in every packet of both flows.

## Copies of a direct path

A direct call on two links cost the relays more than a relayed call on one, because its copies took a relay. They now take a
direct path that shares neither link with the primary, if one has a lease.

A standby that shares a link with the primary normally takes no copies. After reports of late frames it does, if it is faster.

## Proofs

- A proof after a detected new mapping bypasses the budget (`ProofNeed::kNewMapping`), because the bindings are stale until it arrives.
- A link whose proofs have had a higher RTT for 20 s has a longer route, and not a queue.

## A stalled probe beside a direct path

Stalled probes to a relay showed a queue of 36 ms on the link until the next probe, and the speaker dropped 6 timely frames of a
direct path (`stalls_after_failover`). Dropping frames only for the queue that the path itself has measured repaired that run,
but lowered an emergency call on a link of 52 kbit/s to 0.21 on time (limit 0.25), so it was not kept.
