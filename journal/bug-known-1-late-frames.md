# Late frames on asymmetric paths and after clock steps (partly fixed)

- **Found by:** the simulator and the history tester (a model).
- **Symptom:** With 120 ms on one uplink, frames were delivered at 125 ms. About one fuzz seed in 3,000 had a late frame, such as
  1411120, 4410445 and 7710117, each after a clock step during an outage.
- **Cause:** Delay beyond the pool delay was trusted, the handshake counted as a symmetric round trip, and a short queue could
  match an overstated pool delay. Clock steps were only inferred, and a rise of the delay hides a step.
- **Fix:** None of those delays counts as base delay. The driver detects a suspend, and the connection announces it in every packet until
  one is answered. Both ends discard their bounds and their waiting frames, and challenge the route of the next packet.
- **Test:** `ClockDiscontinuityTest`, `SuspendDetectorTest`, `ClockOffsetQueueTest.ConstantQueueThatThePoolDelayLacksMakesNoFrameLate`.
  The simulator no longer exempts the first second after a visible step.
- **Cost:** After each resume, a call is silent for one round trip. See also bug-calls-2-queue-before-call.md.

## What moves `CLOCK_BOOTTIME`

This follows from Linux's clock semantics. No hardware was suspended.

| Event | Effect | Handling |
|---|---|---|
| `settimeofday`, a step of NTP, a leap second | None | |
| A suspend | It gains or loses time, by up to a second with an RTC | `CLOCK_BOOTTIME` minus `CLOCK_MONOTONIC` grows; announced |
| A suspend that the kernel counts as 0 s; a pause or migration of a virtual machine | Both clocks lose or gain the same time | No local sign; inferred from packets |
| Slewing by NTP or chrony | Both clocks run fast or slow | Followed as a series of small inferred steps |

## What has no fix

Two ends see only `arrival - send` in each direction, which is `delay + offset` one way and `delay - offset` the other. Adding *x* to one
delay, subtracting it from the other and moving the offset by *x* changes no timestamp. So:

- A constant asymmetry, or a constant queue that was in every measurement that crossed it, looks like a symmetric route. Only half of
  the RTT bounds the error, and a receiver that subtracted that would carry no call over a path of more than 55 ms. The margin covers 30 ms
  of asymmetry; beyond that, a frame can be late by half of the excess.
- A step without a local sign, together with an equal rise of the inbound delay, changes no inbound timestamp. Frames can be late by that
  rise until a round trip meets no queue.
