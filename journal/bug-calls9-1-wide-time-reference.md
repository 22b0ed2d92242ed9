# calls9-1: frames were late in spite of honest time references with wide bounds

- **Found by:** An independent test of two-party calls (a model).
- **Symptom:** With bounds of 25 or 50 ms and an uplink of 115 or 150 ms, every frame was late.
- **Cause:** The references only narrowed the round trips' likely range, which assumes a symmetric route, and 15 ms were subtracted from that.
- **Fix:** With references, a frame expires by the lower bound that they and the round trips prove. `OffsetLimiter` stays on unless the references give that bound,
  since a wide reference cannot show a hidden step.
- **Cost:** With wide bounds the margin grows to their sum, or to the opposite direction's delay. A symmetric path above 55 ms with bounds of 50 ms now carries no call at
  the default deadline. It has the same timestamps as a late asymmetric one.
- **Test:** `DeadlineTest.HonestReferencesMakeNoFrameLateWithAnyErrorBoundAndDelays`, a seeded property against the true clock.
