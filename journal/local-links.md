# The links of the second call core

This entry covers the device's half of [the design](call-core-design.md): link health, reports, ranking and the egress; then
call setup, NAT rebinds and the TCP fallback. Peak figures are simulated, on seed 1, at scale 0.025 unless stated. A p99 of about 120 setups is
the second worst, and other parts of the core changed between runs, so only large differences mean anything.

## What the implementation changed in the design

| Design | Built | Why |
|---|---|---|
| A link is suspect once another receives something that was sent later | It first gets its own delay to receive that packet too | A relay that fails over sends on both links. The faster one would make the slower one suspect whenever a speaker resumes. |
| Suspicion restarts the level, and proves the bindings | Only a *failure* does: suspicion for 150 ms. Until then the link keeps the incumbent's bonus. | At 1% loss, a link is suspect for one packet every few seconds. |
| Nothing for a preferred link that died in silence | Voice that starts on the standby makes the preferred link expect it. The standby's report waits for the outcome. | That report would have made the relay use the dead link alone for 300 ms. |
| A stall above half the deadline forces copies | The stall delay is part of the link's cost | The device knows no deadline, and the other link should simply be preferred. |
| Proofs feed the estimators in silence | They do not | The model had no such samples, and a radio that wakes would look like a queue for 20 s. Not tried. |
| Handshakes and proofs are charged to the egress | They bypass it | They cannot wait, and their debt would delay the call list that follows. |
| The directory client exposes the hop key and addresses | It seals and sends link reports | It has the binding's family and sequence number. |
| A device repeats the pool handshake to learn of a version mismatch | It does not | The first registration of each start already gets the server's versions. |

The relay ignores a second report with the same echo and age, so the copy of an overdue report that takes the link itself adds 1 ms.

## Call setup

The mean was 377 ms: a certificate (one round trip to the pool), the handshake (two), the first frame (one), and then two more before
the callee's clock had a round trip, during which it dropped every frame.

| Change | Mean | p99 | Note |
|---|---|---|---|
| None | 377 | 670 | |
| The handshake's response is the callee's first challenge, which the first frames answer | 257 | 580 | 9 bytes in each of the first packets |
| The initiation takes the relay that sent the certificate, and the first response takes two | 254 | 499 | One server in 30 is dead, and a setup crosses three. |
| The first frames take that relay too | 253 | 458 | The target is 420. What remains is a loss followed by a dead relay, a queue of 40 ms, or a callee that is attaching. |

A repeated response makes that round trip too long, so one that exceeds the base RTT by 30 ms is ignored. A wrong guess: that the
response took the route of the frames. Fuzz seed 5088 had a response over a LAN and frames through a relay, and delivered a late frame. Such a round
trip is now ignored, and any other is credited only with the delay of the fastest pair of links.

## NAT rebinds

At first any reception ended a timeout. After a rebind, flow reports and direct packets still arrive, at the new mapping, while every binding is stale.
A phone that talked therefore heard nothing until its next periodic proof. Now only a trailer or an answered proof ends the polls, except on a congested link.
An overdue direct frame starts them too. In `peak_nat_rebind`, `reattach_talking_ms` p99 went from 2,456 to 220 (the latter at scale 0.015).

A speaker also suspects a relay whose listener has not answered the start of a talkspurt within its RTT and 30 ms, instead of waiting for the 300 ms.
A dual-stack listener is then reached at the relay to which it is bound over IPv6. A silent listener with one IPv4 link is found only by its
next proof, within 4 s: nothing else can open its NAT.

Not built: a hash of the observed address in flow reports. It would show a speaker's rebind without a timeout, for one byte per report.

## A longer route

A handover that added 22 ms each way looked like a queue until the proofs showed it, 10 s later. Packing by the old base delay then made every third frame late.
A delay that rises within one sample and stays constant becomes base delay. The first version looked for that step in the link's samples, which failed:
a relay that is first used after the step has it in its baseline, and its samples interrupt the plateau. Steps of the uplink are therefore detected per relay.

A route that changes in silence shows no step, but the first flow report takes its RTT above that of the proofs for a queue. That first delay
therefore counts as a step too. No route is adopted above 100 ms or within 10 s of a move, where a constant delay is probably a full queue.
In `peak_half_capacity` (scale 0.0125, three seeds) the variants had 0.862 to 0.868 on time, which is within the noise.

## Restart of the pool

A restarted relay answers that it lacks both the routes and the certificate. The device sent the certificate alone (175 bytes) and at once again with the routes (274).
It now sends only the second. The worst second of `check_link_share` fell from 0.79 to 0.63 (the latter at scale 0.015). Admitted streams resume within 1,240 ms of a 1 s outage, but the
burst still starts a shortage, whose refusals last seconds. Not built: sending the certificate to one home first, which would save another 30%.
The simulator does not model the relay's journal of bindings, so a silent listener waits there for its next proof.

## Gateways

Clients that overloaded a gateway's uplink started a shortage there before the forwarding limiter had reacted, and the gateway's own talkspurt was refused for up to 5.6 s.
A link that has forwarded media within 2 s now has no shortage, since the limiter cuts the clients first. The gap is below 1 s again.
Under a steady overload it still loses 30 to 80 frames in 30 s, when the limiter probes upward. Lowering the limit every 100 ms of queue did not help.

Transfer control through a relay goes to the listener's preferred link, not to a named one: no report answers it, so its sender cannot tell that a link is dead.

## Wi-Fi that holds packets

With holds of up to 100 or 300 ms, a relayed call lost no frame at once. A direct one lost 48 frames in a minute, for two reasons.

1. The listener preferred LTE, so a "copy for the standby" went to the Wi-Fi that the direct original reached too. A copy now names that link. This left 3.
2. The holds looked like a queue, so frames were packed by the direct path's 10 ms, and the copy came too late. Packing now counts the copy's delay. This left 0.

If LTE is metered, it takes no copies, and 0.997 of the frames were on time (measured before these two changes).

## Loss of carrier, and throttled UDP

Both were measured in the lab, with real sockets.

A roam removed the link, and with it the TCP connections: a gap of 520 to 660 ms. An interface now stays a link for 1 s without a carrier, and the gaps are 0 to 80 ms.
Keeping only the TCP state was the narrower option, but a link that returns should keep its budgets and paths too. Nothing is sent meanwhile, because Linux flushes the
neighbor table with the carrier, and repeats an unanswered ARP request only after 1 s. The price: a pulled cable is a silent failure for its first second.

With UDP policed to 10 or 32 kbit/s, 2 to 29% of the frames were on time; now all are, from 5 s on. A link is *lossy* after three periods of 500 ms in which it drops over 10% of its
voice without a queue. It then gets a TCP link, ranks below it, and carries copies until they pass.

| Rejected | Why |
|---|---|
| The mean loss ratio above 10%, as designed | It is forgotten after 10 s of silence, so each talkspurt would start on UDP again. It also exceeds 10% for 2 s after any outage and in every overload, which would open TCP connections from a whole tower. |
| Counting unanswered proofs | A policer passes them in silence. |

## Result

Seed 7, which no choice was based on; `peak_elastic` at scale 0.025 and the others at 0.015. Cells are p99 in ms, except for the share.

| Metric | Target | `peak_elastic` | `peak_tower_returns` | `peak_nat_rebind` | `peak_pool_restart` |
|---|---|---|---|---|---|
| `audio_gap_talking_ms` | 60; 100; 200; 1,500 | 60 | 260 | 180 | 1,060 |
| `reattach_talking_ms` | 200 | 171 | 231 | 205 | 1,209 |
| `call_setup_ms` | 420 | 495 | 407 | 417 | 3,763 |
| `registration_new_address_ms` | 300 | 203 | 201 | | 11,697 |
| `check_link_share` | 0.08 | 0.21 | 0.20 | 0.14 | 0.63 |

In a sample of four phones, most check bytes were the direct checks of talking connections and their requests through relays; proofs were about a seventh.
