# Estimating the clock offset

The receiver must never deliver a late frame, and has no synchronized clock. Each inbound packet bounds the offset from above and
each acknowledged outbound one from below; the bounds widen by 200 ppm. That was right on the first day for idle links, and wrong
in three ways that the peak scenario and the fuzzer found.

| Fault | What failed | What works |
|---|---|---|
| A call set up during an overload has only queued samples. Frames were delivered after up to 156 ms. | The fixed 15 ms cap. | Whatever the half-width exceeds the links' measured delays to the pool is added to the margin. A new link measures the pool through the same queue, so for 6 s a base delay over 70 ms is not trusted. |
| A route became slower than its measured pool delay, and the added margin dropped every frame for good. | Applying that rule forever. | It ends 15 s after the handshake. |
| A clock step shorter than the RTT moved one bound only, and the estimate was off by half the step for minutes. | Comparing the width with the lowest RTT ever seen: useless once that was a LAN. Forgetting that RTT after 5.5 s: it took a lasting queue for a step, and caused late frames itself. | A step shows as an abrupt jump of a bound to less than the current path's RTT. Bounds that no path in use explains widen by 2 ms per second. |

Remaining: 9 of 54,000 fuzz seeds deliver a frame late; they were not examined one by one, and the earlier ones all had a step of
a monotonic clock. Near 80 ms with 25 to 30 ms of asymmetry, the estimate's error and the margin add up and frames that would be on
time are dropped.
