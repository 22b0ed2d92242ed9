# One clock per device

`ClockOffset` ([clock-offset.md](clock-offset.md)) knew only its own connection. A call that began behind a queue could not tell the queue's direction, and
1,242 lines of rules guessed it. `peak_overload` delivered late frames, and five known issues were silent calls. [docs/clock.md](../docs/clock.md) has the result.

## Options

A model with one link per device and no loss compared the estimators first. The cells are timely frames dropped / possible lateness in ms.

| Case | Per connection | Proven bounds only | Device history, less the lowest RTT | Proven, GNSS at both ends |
|---|---|---|---|---|
| Idle LTE | 0% / 0 | 79% / 0 | 0% / 0 | 0% / 0 |
| Sender's queue from before the call | – / 33 | – / 0 | – / 0 | – / 0 |
| Receiver's queue, distant pool | 100% / 0 | 100% / 0 | 0% / 0 | 0% / 0 |
| A queue in every sample | – / 43 | – / 0 | – / 40 | – / 0 |

The plan was one offset to "pool time", with `max(lower, min(midpoint, pool_lower + min_rtts / 2) - 15 ms)`. It changed in three ways:

- **One filter per server.** Nothing guarantees that servers are synchronized, and a single pool time would then be wrong by any amount. A common server needs no
  synchronization, and its error cancels. The pool's time exists only where the kernel states a bound. The simulator's servers stay unsynchronized by default, so the figures
  below are for the worse case: with 30 servers, about 72% of pairs have no common clock.
- **Ranges per route.** With one range and the lowest RTT of all links, the credit stays that of Wi-Fi after a move to LTE, while drift widens the range to that of LTE.
- **The wall clock.** It survives a server's reboot, which boot time did not (core4-8).

The estimate of 350 lines was wrong. `src/clock/` has about 1,300, as many as it replaced. The part for two devices with a common clock is small; most rules serve the cases without one, devices that have
never had an idle round trip, and hidden steps.

## What each rule gained

Late seeds are those of the seed gate's ranges `field` (1,133) and `hidden_clock_steps` (1,002), after each change in turn. A change of timing moves them by a few.

| Change | Field | Hidden |
|---|---|---|
| Proven and likely ranges; the devices' offset always has precedence | 10 | 21 |
| A base delay is in doubt until it recurs. A jump of a device's offset restarts the connection's bounds | 10 | 9 |
| The lower offset counts if the connection's round trips are as fast as those to the servers | 1 | 5 |
| A packet that contradicts a confirmed likely range is a step | 1 | 4 |
| Only a precise connection narrows the devices' range; a higher device offset needs a confirming round trip; the checker's exemption below | 0 | 0 |

`peak_overload` at scale 0.0125, seeds 9001 and 9002, without clock offsets. The cells are the steady share on time, and the late frames.

| Variant | 9001 | 9002 |
|---|---|---|
| `ClockOffset` | 0.434; 0 | 0.377; 0 |
| An exact clock with the 16 ms margin | 0.470; 0 | 0.388; 0 |
| Ranges only | 0.377; 4 | 0.327; 0 |
| No round trips for dropped frames | 0.365; 7 | 0.343; 0 |
| Without a common clock, inbound packets give the offset if the links report only an outbound queue | 0.456; 0 | 0.380; 0 |
| The same, and the estimate placed in the range by the two queues' sizes | 0.445; 53 | 0.397; 0 |

## What failed

| Attempt | Result |
|---|---|
| Counting 10 ms per second of a path's age as the distance between two sites | 206 to 424 late frames in `peak_overload` at scale 0.05. Only a constant RTT without a reported queue counts now. |
| Taking the queue's direction from the links also where a common clock exists, and per route | The report is up to 4 s old. Up to 9 late frames in a peak, and 8 late seeds with hidden steps. |
| Widening the devices' range when a relayed round trip beats their base delays | A distant common server always has that effect. |
| Two packets of one feedback confirming a route | Routes in a queue were confirmed, and their draining looked like a step of 250 ms. |
| Restarting the connection's bounds at every jump of the devices' offset | If both clocks step and one device notices first, frames were late by the step: 143 ms in seed 3000049. |
| A round trip whenever a packet is 5 ms faster than its route | After a relay crash in a group of 16, 34 of 240 seeds had a span over 300 ms, against 16. Only a packet that beats every route asks now (15). |
| Midpoints that differ by 10 ms at an equal RTT as a step | 10 false steps a minute with 45 ms of jitter. The threshold now follows the route's jitter. |
| A step from any route that had once been within 20 ms of the estimate | A queue that changed direction gave 6 late frames in `peak_overload_fixed` at scale 0.05, seed 9001. |
| Keeping a new link's base delay lowered for any constant shift | A hidden step of 28 ms during a move left the margin at 40 ms. Releasing shifts up to 35 ms made fix26-2 late after minutes; the limit is 30. |
| Discarding a route's bounds when it becomes slower | A rise of 6 ms behind an uplink's queue lost the only idle sample: 7 late frames in `peak_overload` at scale 0.05, seed 9003. The bounds now widen by the rise. |
| Letting earlier routes overrule a new one that disagrees | A hidden step at a change of links made frames late for up to 21 s, in 9 of 1,000 fresh seeds against 2 with `ClockOffset`. A recurring RTT of at most 180 ms now lowers the offset: if it includes an outbound queue instead, frames still meet the default deadline. |
| Capping the estimate at the midpoint of the proven range, always | One packet over a faster route cost a slow path every frame, as in sim-9. |

## Two sites without a common server

`tests/lab/test_distant_sites.py` failed in some runs, with 0.17 and 0.26 of the frames on time. The path takes 70 ms and the pool delays explain 13, so the rest must count at
10 ms per second of constant RTT. A trace of every round trip showed two causes:

- The ends had chosen different paths of about the same delay, so all feedback was mixed. The symmetric route, which decides, had a sample every 3.6 s, and a sample counts for 1 s at most.
  The margin needed up to 14 s to fall below 35 ms. The mixed route's constant RTT now counts for the symmetric route of the same path.
- A reported inbound queue of 15 ms cancelled the whole distance, and the margin rose from 15 to 49 ms. It now cancels only the 5 s by which a report can lag.

Both rules apply only where the delay exceeds the pool delays by 30 ms. More symmetric round trips would also have fixed the first cause, but add to the queue wherever frames are dropped; that was not tried.
In six lab runs with both rules, every stream was audible within 7 s. The seed gate's 774 original seeds gave the same results. `peak_overload` had no late frame at scale 0.0125
(seeds 9001 and 9002) or 0.05 (9001), and its steady share on time fell by at most 0.003.

## What has no fix

[bug-known-1-late-frames.md](bug-known-1-late-frames.md#what-has-no-fix) has the argument for a permanent asymmetry and for a step that an equal rise of the delay hides.

Seed 1411120 with hidden steps is the second case. A clock gains 193 ms while its link becomes 200 ms slower in both directions. Every timestamp is that of a queue on the listener's uplink,
behind which core4-8 requires audio. P2 has always stated this exception, but the checker ended it after one second. It now exempts a lateness of at most the step, until a frame has
had its earlier delay again.

A queue that is in every round trip since a suspend has no known direction, so frames are dropped. The same holds after a step of every server's wall clock, which the lab's tests of core4-8, fix26-1 and fix19-6 inject, as does
`DeviceClockTest.QueueHasNoKnownDirectionAfterAStepOrASuspend`. [offset-limiter.md](offset-limiter.md) covers steps that contradict no bound.

Not tried: servers that measure each other's clocks, which would give every pair of devices a common clock without chrony. The row for an exact clock bounds the gain.
