# After a suspend, a listener whose uplink had a queue heard nothing (partly fixed)

- **Found by:** the core tester (a model), with an emulated suspend.
- **Symptom:** No frame in 60 s on an idle downlink.
- **Cause:** The fix of known-1 discards the clock offset at a resume, and distrusted the direction of the link's queue until an idle round trip.
- **Fix:** The direction stays known if the same queue continues, and the other direction still has its base delay. Accepting any sample
  with one direction at its base delay made frames late (`ClockDiscontinuityTest.ClockThatGainsTimeMakesNoFrameLate`).
- **Test:** `BaseRttEstimatorTest.QueueKeepsItsDirectionAcrossASuspendOnlyWithoutAClockError`.
- **Remainder:** If the clock did step, no timestamp shows the direction, and the receiver drops frames that might be late. After the
  speaker's suspend, the silence lasts until the listener's next proof, up to 5 s. Both are listed with core4-8.
