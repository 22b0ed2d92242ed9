# Estimating the clock offset

The receiver must never deliver a late frame, and has no synchronized clock. Each inbound packet bounds the offset from above and
each acknowledged outbound one from below; the bounds widen by 200 ppm. That was right on the first day for idle links, and wrong
in three ways that the peak scenario and the fuzzer found.

| Fault | What failed | What works |
|---|---|---|
| A call set up during an overload has only queued samples. Frames were delivered after up to 156 ms. | The fixed 15 ms cap. | Whatever the half-width exceeds the links' measured delays to the pool is added to the margin. A new link measures the pool through the same queue, so for 6 s a base delay over 70 ms is not trusted. |
| A route became slower than its measured pool delay, and the added margin dropped every frame for good. | Applying that rule forever. | It ends 15 s after the handshake. |
| A clock step shorter than the RTT moved one bound only, and the estimate was off by half the step for minutes. | Comparing the width with the lowest RTT ever seen: useless once that was a LAN. Forgetting that RTT after 5.5 s: it took a lasting queue for a step, and caused late frames itself. Starting anew from the next round trip after a bound jumps, and widening unexplained bounds by 2 ms per second: 20 of 100,000 fuzz seeds delivered a late frame. | The rules below: 0 of those 20. |

## Clock steps

I assumed that the remaining late frames were small steps that look like asymmetry. They had two other causes.

- The round trip from which the estimate started anew contained the step. A report's age is measured on the peer's clock, so a
  step of 130 to 220 ms between the arrival and the report made the RTT look like 0. That value also became the path's lowest
  RTT, which then explained any bounds.
- A new, faster link also makes a bound jump, with no step at all. The estimate then started anew from one queued round trip.

The rules now only ever err toward dropping a frame:

| Observation | Reaction |
|---|---|
| An inbound packet brings the bounds closer than the path's RTT | The lower bound moves down with the upper one, so frames look older until the next round trip. Reports of earlier arrivals are discarded. |
| After a jump, or for 5 s (15 s if that would raise the estimate), the bounds are closer than the RTT of every round trip | They are widened to that RTT without queues. The estimate moves only as far as this round trip requires, so a queue does not move it. |

The first version of the second rule had two faults at the peak. It fired for a silent receiver on a LAN, whose round trips are
4.4 s apart, and the next frame then looked like a step; it now waits while packets confirm the upper bound. And a new link whose
every sample met a queue raised the estimate, which made one frame late.

Round trips that leave over one path and return over another caused three more failures in 200,000 seeds. They look like an
asymmetric path, and lower the recorded RTT of the slower path for good. Recognizing them by their RTT alone failed
again and again, so the links of the answer are now compared with those of the path. Bounds are replaced only from a round trip over
one pair of links that repeats its earlier RTT or matches the delays to the pool. A faster outbound sample counts as a step only on the
path that set the bounds, and only if a later round trip agrees: one packet that was in flight during a route change imitated a
step exactly. A mixed round trip may not raise the estimate at all.

The 6 s in which a base delay over 70 ms is distrusted silenced new calls on 80 ms paths. They now end once the inbound delay
has stayed within 10 ms for 600 ms, which the queue of an overload does not do.

Rejected on paper: a second estimate from the last 10 s only, and the more conservative of the two. When Wi-Fi fails in one
direction and then in both, a round trip that came back over Wi-Fi would drop every frame on LTE for 10 s.

Near 80 ms with 25 to 30 ms of asymmetry, the estimate's error and the margin add up, and frames that would be on time are dropped.
