# Estimating the clock offset

This describes `ClockOffset`, which [device-clock.md](device-clock.md) replaced.

The receiver must never deliver a late frame, and has no synchronized clock. Each inbound packet bounds the offset from above and
each acknowledged outbound one from below; the bounds widen by 200 ppm. The first design used their middle, less a margin of at
most 15 ms. An inbound queue in every sample raises that middle by half of the queue, and frames were delivered after up to 156 ms.

## First repair: rules with time limits

Whatever exceeded the delays to the pool was added to the margin, for 15 s after the handshake; a base delay over 70 ms was
distrusted for 6 s; bounds that no round trip explained were replaced after 5 or 15 s. Each limit existed because its rule, applied
forever, dropped every frame on some route. Every queue that outlasted a limit made frames late again, by up to 38 ms, and one delayed
round trip could replace good bounds, after which timely frames were dropped for 2.5 s.

## The trusted offset

Only an outbound sample says anything in the safe direction. So deadlines use the highest *outbound bound + known base delay*, which
decays by drift and never exceeds the middle of the bounds. No rule depends on the connection's age.

| Question | Rule |
|---|---|
| What is base delay? | The least of half the RTT, half the path's lowest RTT and the delay through the pool. |
| The pool was measured in the same queue | Up to 30 ms are in doubt until the delay has been constant for 450 ms. A lowest delay that merely recurs is trusted up to the connection's lowest pool delay, or 70 ms. A pool delay far above the path's is replaced by the connection's lowest. |
| The route is slower than was measured | The established offset is kept while the outbound delay is constant, and the pool delay follows a link that has become slower in both directions. |
| The lowest delay falls by over 5 ms | A faster path, a drained queue and a clock step look alike, so the lower bound and the trusted offset fall as far. |
| The estimate is too low | A round trip without queues, on a constant delay, raises it: at once on a path no slower than one that agreed before. |
| A frame is dropped | The receiver asks for a round trip: at once if it could help, otherwise once per second. |


| Run, before rate control | Rules with time limits | Trusted offset |
|---|---|---|
| Late frames: the peak at scale 0.05, seed 43, load 1.0 | 4 | 0 |
| Scale 0.025, load 2.5 | 96 | 0 |
| After 20 s on a satellite link | 18 | 0 |
| 15,000 fuzz seeds, with 1 s allowed after a clock step | 268 | 0 |
| Longest gap after a failover to a 74 ms path with stalls | 2,460 ms | 340 to 400 ms |
| On time: new and old calls on paths of 66 to 86 ms | 0.939 | 0.942 |
| The same, with a pool 24 ms farther away | 0.919 | 0.913 |

## What failed

| Attempt | Result |
|---|---|
| A delay that is constant for 500 ms is base delay | A full tail-drop queue is constant too. 57 late frames at load 2.5, against 96 before. |
| Capping the trusted offset at the middle after subtracting the doubt | One queued sample with a large base delay lifted it to the middle. 26 late frames. |
| Counting a plateau from its first sample to its last | Four packets in 5 s looked like 5 s of evidence. Each now counts for at most 150 ms. |
| 20 ms of trust per second of plateau, and no substitute for a useless pool delay | 104 packets in one run at load 2.5 looked timely and were not. |
| Starting anew from the next round trip after every fall of the lowest delay | That round trip often met a stall or a wake-up. 323 to 344 of 15,000 fuzz seeds failed for lost frames, against 275 before and 257 with a shift by the fall alone. |
| Ending all doubt once the lowest delay has recurred twice | A queue that never empties has a floor too. Up to 32 late frames in a run at load 2.5. |
| No trust from round trips that return over other links | Some calls have no others, and dropped every frame. They count, with the full doubt. |
| Doubt that ends only with repeated RTTs | Links with 10 ms of jitter never repeat one: 6 stuck calls in 20,000 seeds. |
| The sender subtracting its own margin | Its doubt concerns the other direction, and it withheld the frames that would have resolved the peer's. It assumes 16 ms. |

From the first design: a report's age is measured on the peer's clock, so one that spans a step gives an RTT near 0, and is discarded.

## Steps and mixed routes

Fresh fuzz seeds had late frames in 1 of 10,000 below 1,000,000, 6 of 8,000 from 1,200,000 and 22 of 17,000 from 3,200,000.

| Cause | Change |
|---|---|
| The first packet after a step had met a queue or a slower path, so the shifted bounds were too high, by up to 250 ms. | After a proven step, no frame is timely until a round trip. After a suspected one, round trips cap the trusted offset at their answer's bound less the base delay. |
| A challenge left through a near relay, and its answer came through a distant one: 27 ms out, 95 ms back. | Such a round trip is mixed. The relays' announced extra delays alone missed it, since they count from the nearest relay that answers. |
| A stable plateau ended the doubt of a mixed round trip. | It is ignored for 20 s after a symmetric one. |
| On a link of 50 kbit/s, transmission adds over 30 ms in one direction. | None is possible. The checker now counts it as asymmetry. |

A dead band of 5 ms for drift, with 15 ms for raising the estimate on a slower path, failed: 9 of 4,000 seeds had late frames,
against 7, and timely frames were dropped after a step of 25 ms.

## Limits

- A queue that is in every sample and in every measurement of the pool cannot be told from asymmetry once it is constant for 450 ms, or if the path looks no slower than usual.
- A forward step that is shorter than the queue or the added delay of the packets after it changes nothing that the receiver sees until a round trip meets no queue.
  A silent connection may have none within the checker's second. Of the 9 late seeds among the last 26,000, 7 have a step.
- With 25 ms of asymmetry on a thin link, jitter in the base delay makes a frame up to 3 ms late.
- A step that an equal rise of the path's delay hides looks exactly like an outbound queue, until the path recovers.
- Near 80 ms with 25 to 30 ms of asymmetry, the estimate's error and the margin add up, and frames that would be on time are dropped.
