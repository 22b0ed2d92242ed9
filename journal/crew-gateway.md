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

The price is that a second failure within 15 s finds no standby.

## Not built

A standby to a second gateway, and a standby through a third phone for every mesh pair. Each would
bring its case from about 700 ms to under 300 ms, at the cost of checks on every mesh in steady state.
