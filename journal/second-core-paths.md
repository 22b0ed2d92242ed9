# Paths, leases and checks on the second call core

This entry records where `PathSet` departs from [the design](call-core-design.md), and why. All figures are from the simulator. The rest
of the core changed between steps, so a step's gain includes other work unless a row says that it was an ablation.

## The record of unanswered media

**Problem.** P1 allows 300 ms of unanswered media to an address. Each relay enforces that for its own binding, and the speaker for its
direct paths. A speaker that changes path would give the new owner of an address 300 ms per relay, so it hands its record to each relay.
The design keeps that record per link of the peer, in a host scope and a public scope, and lets any answer in a scope clear it. The P1
checker rejected that model. The rules below are in the order in which the runs forced them.

| Wrong assumption | Counterexample | Rule now |
|---|---|---|
| A report with an unanswered age of 0 clears the packet that it echoes | Seed 10362: that packet was the oldest unanswered one | It clears only older packets |
| A handover's age is the age at the speaker | `ConnectionLeaseTest`: 335 ms of stray media | The age includes the transit to the relay |
| An answer from a link vouches for all its addresses | Seeds 10052, 1010005, 1010093, 3010103: the link had moved, and answered at its new address | A direct path counts all media to the peer's link, and only an answer at its own address clears it |
| A direct answer, or a relay's report, vouches for the other relays | Seeds 10052, 10136: another relay still had the old binding | `MediaLedger` has one record per link and far end, and no record clears another |
| Beside a direct primary, the handover can wait | `peak_half_capacity`, seed 71 | The handover omits only the primary's own address |
| A relay forwards media when it arrives | `peak_elastic`, seed 74: it held the media for a proof | A report clears a record only if it covers 80 ms after the last media |
| A report can repeat the handover | Records renewed each other without end, and each talkspurt waited for a proof | A report has only the relay's own unanswered media |

The stricter ledger would make most talkspurts start with a proof, because the last frames of the previous one are unanswered when its last
report leaves. One probe, 400 ms after the last media, collects the report that clears them. A record that nothing clears expires 5 s after
its last media, once the peer has answered: by then every relay needs a new proof anyway.

Two cases start without a record. The first session on an idle connection suspends the peer's links until the peer answers. A listener of a
fan-out uses its own flow while it needs a handover, because a shared packet has room only for one flag.

**Remaining case.** A relay whose binding moves clears its record, while a third relay may still have the old address and has not been
told. This needs a move, a stale binding at a second relay, and a failover to that relay before its next proof. No run has shown it.

**Cost.** A direct path with an RTT above 120 ms cannot resume on one challenge while media flows elsewhere, because the 300 ms end before
its first feedback arrives. It gets a second challenge half an RTT after the first.

## Selection and rescue

Failing seeds of the basic range 10001 to 10600:

| Step | Failing |
|---|---|
| First complete implementation | 36 to 38 |
| Delay baselines restart on a clock step and are capped by the RTT; a suspect direct path has its NAT mappings verified; a direct path that is much slower than a relay loses its preference | 13 |
| A path with under 15 ms of slack loses to a faster one, even a metered one; late frames at the listener widen that margin; a metered standby takes copies for 5 minutes | 6 |
| A direct path that has answered recently is challenged when the primary is in doubt; checks wait for a present queue, and no longer for 60 s after one | 3 to 5 |

The range with guests (300 seeds from 1010001) fell from 51 to 45 with those steps, and to 12 when gateways began to forward hop messages,
which they had dropped. It ended at 2 to 7.

## Direct paths as standbys

The design checks direct pairs only for media. That loses every call whose relay fails while its direct path is closed, because opening two
NATs needs a relay. The tests of a distant pool, of a pool outage and of a pool failure after a move failed for this reason.

| Rule | Why |
|---|---|
| A pair of links that no relay joins within the deadline keeps a lease, also in silence | Hole punching takes several round trips, so it cannot wait for a talkspurt |
| One pair per connection is challenged every 22 s | Its NAT mappings survive, so the call can outlive the pool |
| Known pairs are challenged 50 ms after the primary becomes suspect, and all pairs after 100 ms | One lost report makes a path suspect for less than 50 ms |
| A direct path that is 20 ms faster stays preferred on a contended link | A distant relay would use up the deadline |
| A challenge to a public address comes with a request for the peer's challenge, through a relay | Either side's probes may be delayed, so each round opens both NATs again |

**Wrong guess: the checks cause the loss in an overload.** In `peak_half_capacity` at scale 0.0125, seeds 71 and 72, an ablation of nearly
all direct checks changed the share of frames on time from 0.81 and 0.79 to 0.78 and 0.80. From 31 to 35 s, binding proofs were 682 kB,
challenges through relays 575 kB, direct challenges 467 kB and probes 125 kB.

**Wrong guess: the open pair helps when the pool restarts under load.** In `peak_pool_restart` at scale 0.0125, without the tower fault, it
changed the share on time from 0.811 to 0.798. Fewer checks gave 0.846, and the first core has 0.888. Most of that loss is frames that the
sender refuses. The pair is kept for calls on links with room.

## Results

Fresh seeds that no choice above used, on both cores of commit 11ac2f2c. Neither core has a violation of P1.

| Range | Seeds | Failing, first core | Failing, second core | Target |
|---|---|---|---|---|
| Basic, from 60001 | 2,000 | 15 | 19 | 0.1% |
| Guests, from 1060001 | 600 | 9 | 9 | 0.2% |
| Field, from 3060001 | 400 | 41 | 51 | 1.5% |
| Groups, from 4060001 | 400 | 13 | 23 | 0.4% |

In the field range, the first core has 38 violations for a frame delivered late, and the second has 2. The other failures of the second core
are mostly server faults soon after a move, frames that the receiver's clock margin rejects, packing on a stale slack, and frames that the
sender refuses on a link with jitter or loss.

Peaks at scale 0.0125, seed 71, a few commits later. Each cell has the first core and then the second.

| Scenario | On time | Gap p99, ms | Relayed share | Checks, bit/s | Memory per connection end, kB |
|---|---|---|---|---|---|
| `peak_36_pairs` | 0.992, 0.992 | 80, 60 | 0.01, 0.24 | 676, 1,111 | 29.4, 21.9 |
| `peak_distant_relays` | 0.983, 0.980 | 80, 240 | 0.23, 0.65 | 530, 708 | 22.5, 17.0 |

The targets of 200 bit/s and 10 kB are not met. The gap's p99 is the largest sample at this scale, and was 100 ms for distant relays on
commit 11ac2f2c.

**A defect of both cores.** A router's port mapping replaces the address that the servers observe. When the router gets a new public
address, the device keeps announcing the old one, and peers never challenge the new one (seed 3060160).
