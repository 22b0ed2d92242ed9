# Crew gateways

## Problem

A phone whose tower fails often has a crewmate with a working uplink one mesh hop away.

## Shape

A gateway is a virtual link behind the device's `DatagramSink`. Leases, bindings, the scheduler and
transfers needed no change beyond one pairing rule. The alternative, a new kind of candidate, would
have touched each of them.

All clients share the gateway's socket, and relays forward with no header, so the gateway could not
tell whose packet it had. A socket per client would have needed every driver's help. Instead the relay
echoes a 3-byte envelope. Registry replies are rare and sealed, so they are copied to each client that
has just asked.

## Files need a queue, not a policer

The first rate limit dropped what exceeded it. A 600 kB transfer had 408 kB after 20 s. Transfers pace
by delay and ignore loss, so a policer gives them no signal. File packets now wait in a 150 ms queue,
and the transfer completed. The gain is uncertain: the machine was busy, and the transfer's own slow
start took most of the time in both runs.

## When to set a gateway up

Simulated `peak_tower_failure`; each row compares gateways on with gateways off in the same build.

| Policy | Scale | `on_time_ratio`, on / off | Check bytes in the fault |
|---|---|---|---|
| Standby 0.3 to 1 s after an uplink is lost; at once with none | 0.02 | 0.777 / 0.785 | +30% |
| Standby after 1.5 to 4.5 s | 0.0125, 3 runs, no transfers | 0.9605 / 0.9746 | 12.6 MB / 9.6 MB |
| Standby after 15 s; with no uplink, at once only with voice, else after 4 s | 0.0125, 3 runs, no transfers | 0.9712 / 0.9671 | Not counted; `air_byte_ratio` 1.263 / 1.247 |

The wrong guess was that a few seconds would be enough to miss the storm. Every phone that had lost
LTE added a link, with bindings, a registration and an announcement to each peer, and all of it crossed
the one uplink that was already full. Nine phones in ten had nothing to say. The last row also delays
the IPv6 probe of a new link; the two changes were not measured apart, and the difference between on
and off there is within the spread of seeds.

The price is that a second failure within 15 s finds no standby. The delay is now spread over 8 to 15 s, and a
phone with no route at all never waits.

## A standby by default

The default had become "no standby with more than three peers", because a standby on every phone took the peak's gap
p99 from 140 to 620 ms. Real crews have seven phones, so they waited 4 to 5 s for a gateway.

The standby's leases were not the cost: they are taken once per binding. The cost was that the rest of the protocol
treated the gateway as one more radio. It sent copies of frames and files over it, checked it every 1.5 s while talking,
and stopped pairing frames because a standby existed.

Simulated `peak_tower_failure`, scale 0.2, 8 seeds per figure. Other changes moved the baseline between the groups, so each
has its own row without gateways. "Audible" counts the streams that only a gateway could carry.

| Group | Build | Gap p99 | P2 violations | Audible |
|---|---|---|---|---|
| 1 | No standby in crews | 140 | 76 | |
| 1 | The old standby on every phone | 620 | 282 | |
| 1 | A standby carries no copies, checks or files, and does not stop pairing | 280 | 125 | 55 of 1,477 |
| 1 | It also ranks as a standby by independence | 340 | 182 | 768 of 1,477 |
| 2 | No gateways | 100, 100 | 8, 8 | 0 |
| 2 | As the last row of group 1 | 120, 140 | 31, 19 | 764, 700 |
| 3 | No gateways | 80, 80 | 2, 10 | 0 |
| 3 | Its link is probed only on suspicion (bind requests through gateways: 1,646 to 613) | 120, 120 | 17, 22 | 768, 683 |
| 4 | No gateways | 120 | 3 | 0 |
| 4 | First handshake attempts, first overdue reports, validation and replies avoid it; announcements take the mesh | 120, 100 | 23, 2 | 708, 638 |

The ranking mattered most for the stranded phones. With the 600 ms cost of a last resort, a dispatcher's three standbys
were all other routes to the same dead LTE link, and the gap was 280 to 320 ms; it became 160 at most.

Announcing a new link over the mesh raised the p99 of `redundancy_ms` from 980 to 2,500 ms, probably because a silent
connection waits 2.5 s for the reply that validates the link. It was dropped.

The standby is the default although a cost remains: about 5% of the Wi-Fi backhaul for two seconds, mostly checks and
feedback, on a link that is then 95% full. It buys about 50 audible streams for each P2 violation that it adds elsewhere (group 3).

### What did not work

- **Shedding at the gateway.** In `stress_overload`, 64 runs, P2 violations were 19 without gateways and 298 with them.
  Dropping everything while the uplink had a queue gave 239, dropping the checks of silent clients 247, and both 212. Senders
  repeat what is dropped, and inbound packets have already crossed the link. That scenario also overstates the cost: its calls
  open within 5 s, and gateways add 10% to a link that is then 73% full.
- **The guess that loss bursts on the mesh sent rescues through gateways.** Such copies were 74 of about 560 voice packets.
- **A variant in which every crew has a mesh.** The scenario sizes shared links by the voice that crosses them, and they then
  collapsed with or without gateways.

### Why only 32 of 1,222 streams had been rescued

The delay of 4 to 5 s lost most of the 10 s window. And nine in ten of those streams belong to phones without a mesh,
which no gateway can reach. The simulator now counts the others separately: 264 of 353 are audible.

## A gateway's own failure

A gateway's death cost 640 to 680 ms, the time to notice it, solicit another, bind and announce. Only a lease taken in advance
avoids those round trips to the pool, so a phone with a session and no uplink keeps two gateways. The gap is 0 to 60 ms in the lab.

Two phones that moved apart on a mesh lost 780 to 840 ms, of which 700 were the wait for the hold. A standby through a third
phone was rejected on paper: a crew of seven would open dozens of tunnels per phone, and the third may be out of range after
the move too. The search now starts 45 ms into a recovery that has no standby, and every hop is local. The gap is 40 to 80 ms.

## The file queue needs an age limit

The queue was limited to 150 ms at the current rate. After a cut of the rate, packets left up to 3.4 s later, when their
destination's address could belong to another phone. They now expire after 150 ms.

## Files over cellular

Gateways first forwarded files over any link that was not marked as metered. Nothing marks a link by default,
so a neighbor could spend 43 GB a day of a phone's data plan at the default rate, unnoticed. Marking every
cellular link as metered would also keep a phone's own files off it. So only the offer to neighbors is marked,
and `forwards_files_over_cellular` restores file forwarding for fleets with unlimited plans.
