# Independent check of the device clock and of wire version 4

## Fixed

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A packet that the network held for 262 s of a silent call was delivered as timely. One held for 140 or 250 s silenced the call: 0 of the next 500 frames arrived. | The replay window counts packets, not time, and the timestamp wraps. A time in the future passed for a step, and no earlier reading counted afterwards. | The window also closes by time. Comparing with the newest packet's timestamp was rejected: a keepalive just before the delayed packet defeats it. | `DelayedPacketTest` |
| On a mesh, a call between wire versions 3 and 4 ended as `peer_unreachable`, with no line in either log. | The beacon's decoder took every earlier version to end with the certificate, but version 3 has a nonce. The test built its old beacons with the same assumption. | Such a beacon gives an address, so the handshake names the mismatch. With release 0.3.0 at either end, both log it within 0.1 s. | `NeighborWithBeaconsOfVersion3GetsAHandshakeWithoutServers` |
| A phone without UDP never named a server of another version. | Only the server read the preface's version. | The phone logs it. A phone of 0.3.0 still does not; its server does. | `test_phone_names_the_version_of_a_server_that_it_reaches_only_over_tcp` |
| Fuzz seed 28347 failed `media_without_lease`, also in 0.3.0. | The checker was wrong. It took the arrival time of the first proof that was sent, over LTE; a later one over Wi-Fi had arrived before the media left. | It takes the earliest arrival. | `P1CountsTheProofThatReachesTheRelayFirst` |

## The exemption for a masked step

P2 allows late frames after a hidden step for longer than 1 s if the delay rises by as much at the same time, as in seed 1411120. The checker's first rule for this asked only that no
fast frame had been delivered since the step, which every silent call satisfies. Seeds with `late_frame`, of 7001 to 7400 and 3207001 to 3207600 with hidden steps:

| Product | Checker | Seeds |
|---|---|---|
| 0.3.0 | Its own, with no such exemption | 2 |
| The first device clock | The same | 9 |
| The first device clock | No fast delivery since the step | 2 |
| The device clock of 8e728ec5 | A higher base delay on every path, or uninterrupted talk without a fast frame | 6 |

The base delay alone was too strict: in seed 3000013 a queue of 340 ms begins with the step. The six are clock-1. Letting the connection's round trips overrule the servers whenever
their likely ranges are disjoint repaired none of them, and silenced a call that starts opposite to a queue. In a silent call no packet may cross in the first second, so some cannot be repaired without more packets.
The former clock's unit tests of a step at a change of path have no counterpart: `RecoversFromAHiddenStepWithinOneSecond` steps 10 s after the change.

## What held

- With time references, 800 new seeds had no late frame, half of them with hidden steps.
- Steps of one to three servers' clocks, from 20 ms to 50 years, made no frame late and cost at most 4 frames (`ServerClockTest`).
- References that were wrong by 100 ms to an hour on a path of 70 ms were ignored and counted. One that is wrong by less than the path's delay contradicts
  nothing: 50 ms made frames late in one direction, and dropped all 500 in the other.

## A second review

The exemption for a masked step required a rise of the delay only by the frame's lateness. It now requires the step's size, as P2 says; the seed gate
is unchanged by that. The test of a constant asymmetry without time references is an expected failure again, and the intermittent case of fix19-6 runs six times again.

Two weaknesses remain. The exemption also holds if no frame arrives at all. `reboot_servers` in `tests/lab/test_frame_deadline.py` shifts a clock
that the servers' timestamps no longer use, so only `DeviceClockTest` injects that step.

Both have since been removed. The exemption needs a delivered frame, and `reboot_servers` steps the wall clock too. With that step, `test_idle_direction_is_audible` fails as it did in 0.3.0:
no timestamp shows the queue's direction. It passes after a reboot that keeps the wall clock. [offset-limiter.md](offset-limiter.md) continues clock-1.
