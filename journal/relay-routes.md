# Routes: who proves a relayed address

## Problem

A binding named one address forever, so every peer challenged two new bindings end to end after each move. In
`peak_tower_failure` a phone with six silent calls sent 2.9 KB more than usual, checks took 47% of the fallback link,
and a talking stream resumed after eight one-way delays. The end-to-end challenge guarded only against an honest relay
with a stale address, which the relay can rule out itself.

## Options

| Option | Result | Kept |
|---|---|---|
| A route id derived from the chaining key | The 16-byte header leaves it 36 bits beside the steering byte and the link. The sender knows the id, and can search 2^36 values to register it under its own name. Not built. | No |
| The receiver's device id prefix and its connection id, which each packet has anyway | Nothing to derive or announce, and scoped by a name that the authority issues. A group packet needs 10 bytes per listener instead of 6. | Yes |
| A separate registration message | Each other link would then need a proof after the acknowledgement. Not built. | No |
| The update as a trailer of the proof, on every link | One message type; 31 bytes for a route. | Yes |
| A table per device, with its own order and expiry | Needs rules for delayed first updates. Bindings that share ownership of a table need none. | No |
| Only an answered challenge lifts a suspension | By count, a listener that moved waits eight one-way delays, as before. Not measured. | No |
| Suspended media is sent on the condition of a proof within 150 ms | Four one-way delays. The median `reattach_talking_ms` fell from 213 to 122. | Yes |
| A mover resumes all its suspended leases | In the peak its peer has often lost its network too: 4,100 to 4,900 frames were sent for nothing, against 320 before routes. It now resumes one. | No |
| Two duplicates of the first request, 45 ms apart, and a 200 ms timeout | Under a queue, 3.9 repeated requests per move. One duplicate after 100 ms and a 300 ms timeout: 0.8. | No |
| A token per destination of the initiation | A relay route already carries the first frames after one round trip. Only a call without any relay would gain, one LAN round trip. Not built. | No |
| Stable ids that peers challenge lazily | Not measured. A talkspurt that starts before the challenge would wait a round trip, and 300 ms suspensions would still need eight one-way delays. | No |

## Numbers

Simulated `peak_elastic --scale 0.05 --runs 3 --set transfers.enabled=false`, before and after routes with the same
rate control:

| | Before | After |
|---|---|---|
| `move_bytes`, mean; with six silent calls | 4,398; 2,919 | 2,786; 1,263 |
| `check_link_share`, p50 / p99 | 21% / 47% | 11% / 29% |
| `reattach_talking_ms`, p50 / p99 | 213 / 446 | 122 / 395 |
| `call_setup_ms`, p50 / p99 | 369 / 569 | 249 / 539 |
| `check_bits_per_s` | 482 | 514 |
| `on_time_ratio` | 0.985 | 0.989 |

The third relay costs the steady 32 bit/s. Proofs are about 400 bytes of a move. Most of the rest are the renewals,
confirmations and replies of connections that noticed the outage, and registration.

A wrong guess: fewer checks did not help fixed 80-byte frames at first. Streams resume sooner and so load the links
sooner, and with the first version of rate control `on_time_ratio` of `peak_tower_failure` fell from 0.976 to 0.93
(seed 1). A second suspect, not tested: a relay path is no longer measured before its first use, so its first sample
may take a queue for the base delay.

With control packets paced by priority, the same fixed-frame run has 0.980, `check_link_share` 23% and `move_bytes`
2,088, or 958 with six silent calls (6 phones). Memory per connection is 11.9 KB against 10.5 KB before routes; each
pair of links has three relay paths instead of two.

Forwarding one packet in memory, among 4,000 devices on a busy machine, took 328, 370 and 639 ns, against 259, 277
and 312 ns before, in alternating runs. The rate with sockets was not measured again.
