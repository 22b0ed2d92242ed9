# Timely frames were dropped for a clock step that had not happened (partly fixed)

Fixed with the clock of [device-clock.md](device-clock.md). The rest of this entry describes `ClockOffset`, which it replaced.

- **Found by:** the simulation analyst (a model).
- **Symptom:** Seeds 812549 and 860137: one copy over a faster standby made frames look 38 ms older.
- **Cause:** Every fall of the lowest delay counted as a step. So did the widening of the bounds by drift, once in 25 s.
- **Fix:** A step is taken back when the next packet of the usual route has its usual delay, and widening is not a fall.
  An asymmetric round trip proves none while other links keep their verified delay.
- **Tried:** Taking a step back as far as the outbound delay is unchanged made frames late, even if the pool delay excluded a drained queue
  ([trace](bug-known-1-late-frames.md#pool-delays-that-include-a-queue-under-overload-partly-fixed)). Fuzz seed 3000049 had a late frame when other links could also overrule `verify_shift`.
- **Still open:** After a fall of the lowest delay, the offset can stay lowered although the outbound delay is unchanged, and a real step in a silence is corrected only
  once frames are dropped. Ignoring round trips while frames kept their delay hid real steps.
- **Test:** `ClockOffsetTest.CopyOverAFasterRouteIsAStepOnlyIfTheUsualRouteAgrees`, `AsymmetricRoundTripOnOtherLinksIsNoStep`
  and `WorstCaseDriftIsNotTakenForAStep`. `UnchangedOutboundDelayRefutesAStep` is expected to fail.
- **Cost:** None measured.
- **Seed 3000004, `unexplained_loss`:** After a queue on 100 kbit/s of Wi-Fi has drained, the receiver's margin is 22 ms instead of 16, and it drops frames that take 84 to 88 ms.
