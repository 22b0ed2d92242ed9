# Late frames on asymmetric paths and after clock steps (partly fixed)

Overload and queued links are fixed with the clock of [device-clock.md](device-clock.md). The rest of this entry describes `ClockOffset`, which it replaced.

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

## A link that attaches behind a queue (open)

`roamlink-sim run scenarios/peak_tower_failure.toml --scale=0.1 --seed=9002` delivers two frames after their deadline of 110 ms. Each
belongs to a new relayed call whose sender has attached to a fallback network with a queue on its uplink.

| | crew-1229 to crew-3639 | crew-1008 to crew-2556 |
|---|---|---|
| The sender's link attaches | 32.452 s | 32.508 s |
| Delay of that link, and of its first probes to the pool | 22 ms, 68 ms | 25 ms, 88 ms |
| Pool delay of the path, and its delay without the queue | 72 ms, 50 ms | 83 ms, 56 ms |
| The receiver's first realtime packet | 33.508 s | 32.952 s |
| Lowest inbound and outbound delay until the delivery | 110 ms, 49 ms | 113 ms, 56 ms |
| Error of the trusted offset, of which the margin covers 16 ms | 21.1 ms | 19.8 ms |
| Time of the delivery, and age of the frame | 33.535 s, 110.3 ms | 33.533 s, 112.8 ms |

- **Cause:** Every measurement of the link and of the connection met the queue, so the pool delay includes half of its lowest value, and
  that counts as base delay. A frame is late while the draining queue takes the inbound delay through the few milliseconds above the deadline.
- **Not the cause:** The fixes of fix19-6 and fix23-2. With both disabled on these four phones, the same frames arrive at the same age.
  A replay of both receivers' samples gives the same expiry time with the `ClockOffset` that precedes those fixes.
- **Not tried:** The links had reported an inbound excess of 68 and 82 ms, which could limit the trusted offset on a relayed path too.
  Those reports outlast a draining queue, so such a limit risks dropping timely frames.
- **Test:** None for this case. `tests/known_issues/test_constant_asymmetry.py` shows an asymmetry that is in every measurement.

## Pool delays that include a queue under overload (partly fixed)

At 8b4b0fb, `roamlink-sim run scenarios/peak_overload.toml --scale=0.1 --seed=9002` delivered 50 frames after their deadline of 110 ms.
Seeds 9001 and 9003 had none. In both relayed calls, some of the sender's links had measured the pool through a queue on the uplink.

| | crew-810 to dispatcher-4 | crew-3835 to dispatcher-0 |
|---|---|---|
| Late frames | 46, from 25.7 to 27.5 s | 4, at 26.4 and 28.5 s |
| Their age | 110.5 to 139.3 ms | 113.6 to 121.3 ms |
| Lowest pool delay, and those that raised the trusted offset | 35 ms, 135 to 195 ms | 36 ms, 76 ms |
| Error of the first frame's expiry time (positive is late) | 29.8 ms | 13.6 ms |
| The same in a replay with the `ClockOffset` of bc7fbad | -10.9 ms | 13.6 ms |
| The same without `reduce_assumed_step` | -22.1 ms | 13.6 ms |

- **Found by:** the simulator.
- **Cause of the 46:** A pool delay with a queue raised the trusted offset by up to 61 ms. A draining queue counts as a clock step, which removes
  that error before frames are nearly on time. `reduce_assumed_step`, a part of the fix of sim-9, restored the error at the next round trip
  of a path whose own pool delay had no queue.
- **Fix:** `reduce_assumed_step` is removed. In a replay of 48,454 receivers of seeds 9001 and 9002, 2 accept a packet older than the deadline,
  as with bc7fbad, against 9 with that function.
- **Test:** `ClockOffsetTest.DrainingQueueThatOnePoolDelayIncludesMakesNoFrameLate`.
- **Cost:** `ClockOffsetTest.UnchangedOutboundDelayRefutesAStep` is expected to fail (sim-9). Of 3,200 fresh fuzz seeds, 152 fail with and without the function.
- **Cause of the 4 (open):** A pool delay of 76 ms is close enough to a usual one to be trusted, and no inbound packet had taken less than 91 ms.
- **Not the cause:** The fixes of fix19-6 and fix23-2. Replays without them give the same expiry time for all 50 frames.
- **Remainder (open):** Seed 9002 delivers two late frames from crew-3010 to dispatcher-0, after 127.5 and 132.6 ms. Pool delays of 102 and 103 ms
  include a queue. A replay with the `ClockOffset` of bc7fbad gives the same expiry times.
