# Timely frames were dropped for a clock step that had not happened (partly fixed)

- **Found by:** the simulation analyst (a model).
- **Symptom:** Seeds 812549 and 860137: one copy over a faster standby made frames look 38 ms older.
- **Cause:** Every fall of the lowest delay counted as a step. So did the widening of the bounds by drift, once in 25 s.
- **Fix:** A step is taken back when the next packet of the usual route has its usual delay, and widening is not a fall. Still
  open: a first, very asymmetric round trip of a new path can look like a step, and a real step in a silence is corrected only
  once frames are dropped. Ignoring round trips while frames kept their delay hid real steps.
- **Test:** `ClockOffsetTest.CopyOverAFasterRouteIsAStepOnlyIfTheUsualRouteAgrees` and `WorstCaseDriftIsNotTakenForAStep`.
- **Cost:** None measured.
