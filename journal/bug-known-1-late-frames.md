# Late frames on asymmetric paths and after clock steps (partly fixed)

- **Found by:** the simulator and the history tester (a model).
- **Symptom:** With 120 ms on one uplink, frames were delivered at 125 ms. About one fuzz seed in 3,000 had a late frame.
- **Cause:** Delay beyond the pool delay was trusted, the handshake counted as a symmetric round trip, and a short queue could
  match an overstated pool delay.
- **Fix:** None of these counts as base delay any longer. Still open: an asymmetry or a queue that is in every measurement of a
  link gives the same timestamps as a symmetric route with another offset, so no estimate can find it. The same holds for a clock
  step that an equal rise of the delay hides. With 25 ms of asymmetry, jitter can make a frame a few ms late.
- **Test:** `ClockOffsetQueueTest.ConstantQueueThatThePoolDelayLacksMakesNoFrameLate`.
- **Cost:** See bug-calls-2-queue-before-call.md.
