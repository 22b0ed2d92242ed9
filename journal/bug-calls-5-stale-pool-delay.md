# A new call dropped its first seconds on a link that had become slower

- **Found by:** the calls tester (a model).
- **Symptom:** 2 s of speech were dropped on an 86 ms path.
- **Cause:** The pool delay never rose, so the added delay counted as a queue.
- **Fix:** Relays timestamp their answers. `BaseRttEstimator` raises the pool delay by what both directions have gained for 10 s.
  A windowed minimum would have accepted a standing queue too.
- **Test:** `BaseRttEstimatorTest`; `SlowerLinkTest` in `tests/sim/slower_link_test.cc`.
- **Cost:** A wire change; 2 bytes per answer. An idle device needs two keepalives to notice.
