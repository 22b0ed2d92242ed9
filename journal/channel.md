# The channel of the second call core

`Channel` composes the parts of one connection. This entry has what its implementation changed in
[the design](call-core-design.md), and why. Figures are from the simulator or `tests/endpoint` unless stated.

## One check instead of four timers

The design has keepalives, a repetition timer for state, rounds of a recovery and the search in a hold. All four send a packet
until the peer answers, so `Liveness` has one mechanism: a challenge that is repeated. Unacknowledged state rides on it, which
costs 17 bytes per announcement and removes the timer of `StateExchange`. The clock's round trips use it too.

| Question | Choice | Rejected |
|---|---|---|
| How does the responder of a keepalive know that it is heard? | A challenge without the urgent flag means that the sender's previous check was answered. Two packets serve both ends. | An acknowledgement in the next challenge: more bytes for the same knowledge. Three packets: 50% more. |
| Who challenges? | The end that responded last. | Always the lower id: the other clock would get no round trip in a silence. |
| An interval of 18 s on congested links | Dropped, with its wire field. It lengthens the hold to 51 s, which P5 does not allow. Its gain was not measured. | |
| Which relay takes the response to a search? | The one that brought it, if that is a home of the peer; otherwise each in turn. | Always the best: if that is dead, every response is lost. |

**P5 needs a fast first retry.** `outage_after_relay_failures` kills two of three relays, and starts an outage of 29.9 s while the
keepalive is still looking for the third. With one relay per attempt at each end, calls closed at 48.1 s. Sending only the last attempts
of a hold through all relays left a closure at 42.6 s, because the evidence was already 9.4 s old when the outage began. With the first
retry through all relays too, the response through the relay of the challenge, and a stagger of 300 ms instead of 500, 30 seeds have no
violation. The last three were not measured apart.

## Frames leave at once

The design queues every packet at the egress. Voice has no limit there, so a queue only copied its frames. The builder seals and sends
them in the call, and keeps the relayed bytes for a retransmission. Control packets do wait, and so frames overtook them:

- A frame of 960 bytes left no room for the call list, and arrived before its call. The list now precedes it in its own packet.
- The first frame under a new deadline or group key overtook the list. A talking end now sends a new list at once.

## The dispatcher

`dispatcher_outage`: 10,000 calls on one core, both links down for 5 s.

| Version | Call ends closed | Longest wait of a talking stream | Socket drops | Peak load |
|---|---|---|---|---|
| As designed | 1,874 | 17 s | 731,077 | 1 |
| Silent connections advance 100 µs apart after a change of links; bursts of at most 10 kB; no search by a silent connection only because its links are down | 2,317 | 147 ms, but new talkspurts failed | 612,264 | 1 |
| Also: upkeep pauses while input waits, and a check is built only if it is still due | 0 | 171 ms | 0 | 0.85 |

The first guess was the burst of 10,000 advances at each change of the candidate set. Spreading it repaired the first second, and made
no difference afterwards. A count of packets per second showed the cause. While the links were down, every connection had marked direct
checks, 40,000 in all. The egress sent them at its full budget of 10,000 packets per second long after they had become needless, and
one receive batch ran between two such advances, so the process read about 100 datagrams per second. A budget in bytes does not protect
a CPU. The last row ends at 60 s of the scenario's 84.

That result was luck. After unrelated changes the collapse returned, with 2,683 ends closed and almost nothing sent. A timeout that has
passed on the true clock but not on the input clock is deferred by 4 ms, so during a backlog every overdue connection was advanced, to no
effect, between any two batches of input. The timers of silent connections now expire on the input clock.

| Case, with that change | Longest wait for audio | Calls closed |
|---|---|---|
| `dispatcher_outage`, seed 2, peak load 0.99 | 154 ms | 0 |
| 1,000 calls at 12, 16 and 20 times the CPU costs, which is up to twice the load | 201, 983 and 2,380 ms | 0 |
| `bench/dispatcher` on real sockets, one run: move; outage of 5 s | 53; 106 ms | 0 |

`dispatcher_move` had a longest wait of 90 ms at a load of 0.62 from the second row on.

The budget for responses grew with the connections only as a rate, so when 400 calls opened within 2 s, their setups waited for it and were
repeated: 69 advances per call against 50 with 50 calls. A larger burst did not help (67), since a bucket does not fill when its capacity
rises. Each new connection now brings 500 bytes.

## Reviews

The first version advanced all paths and selected among them for each frame, at both ends: 6.6 to 9.1 times the cipher's time in
`endpoint_bench`, a quarter of it in snapshots of paths. Now a *review* runs only after a control packet, a timeout or a change of the
links, and every 90 ms of talk. That gave 3.7 to 5.4. Three later runs, alternating with the release on a loaded machine, gave 3.5 to 4.3
with one call and 5.0 to 6.8 with 200 or 2,000; the release had 3.4 to 3.8 and 3.5 to 4.6. The target of 3 is missed. The rest of the
profile is flat; the largest part, about a tenth, is the ranking of links in every advance of the device.

The heap of one end is 7.6 kB: 2.3 kB of `Channel`, 1.6 of the clock's routes and 1.4 of paths. The peak's figure of 16 to 17 kB
at scale 0.015 adds 24 kB per phone and the buffers of transfers, and misses the target of 10. Without transfers it is 13.2 kB at scale 0.005.

## Direct paths without a pool

The model had no direct paths, and 71 tests of `tests/endpoint` failed at first. These rules came from them.

| Observation | Rule |
|---|---|
| On a LAN without servers, frames moved to a relay that had never answered, and were all lost. | Such a path is *speculative*, and ranks below a slow direct one. |
| A Wi-Fi failure beside a mesh cost 9 to 15 frames, because only a link with relays could be a standby. | A LAN or mesh path is the standby of another. It takes copies if a rescue would cost more than `max_gap_frames`. |
| Delay spikes that fit the deadline cost up to 12 of 1,300 frames, because a spike lowered the level and started packing. | No packing on a LAN or mesh, except in a shortage. |
| A route that became 35 ms longer refused talkspurts. | A delay that rises at once and stays constant is no shortage (`StepDetector`). On a direct path it becomes base delay. |
| That rule would take a step of a clock for a longer route. | A one-way delay above the baseline is at most the round trip's. |
| The first frames on a standby took its queue for the base delay. | Challenges keep the baseline. Starting it from the RTT was rejected: a queue in the other direction would stay in it. |
| Feedback over another path shortened a path's base delay from 65 to 58 ms. | Only feedback over the same path is a sample of its RTT. |
| Drifting delays changed the path 12 times in 110 s. | After frames have left a direct path, a lower cost alone moves them only 60 s later. |

The step's tolerance was first three times the current jitter. The step itself raised that, so a queue that grew by 1 ms per frame
passed for constant. It is now taken from before the step.

On links, the same tests showed two more faults. A link that voice had left for its queue looked free after 400 ms without a sample, and was
preferred again; its cost now keeps the queue of its proofs. And five delayed frames before a pause refused the next talkspurt, because the
starting level of 0 counted toward a shortage.

## A gap in P1

A record of unanswered media expired after 5 s, on the assumption that every relay's proof has lapsed by then. A peer that no longer
receives but still sends renews a proof with its last cookie, so a second relay forwarded for 240 ms more, 5.7 s after the change of
owner (`UnansweredMediaTest.GroupVoiceStopsWithin300Ms`). A record now expires only if the peer has answered since.
