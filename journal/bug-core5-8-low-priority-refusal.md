# A low-priority call was refused beside an idle link, and for a slower route

- **Found by:** the core tester (a model).
- **Symptom:** A gap of 5 to 8 s although LTE was idle, when Wi-Fi had a queue of 30 ms or its delay rose by a constant 35 ms.
- **Cause:** The call moved only while its share was below the minimum. That missed the low-priority queue limit, and the rest of
  a refusal of any priority after the share had recovered. Refusals also began after 0.6 s, but a slower route is recognized
  after 1.2 s; until then its jitter counted as a growing queue, at any priority.
- **Fix:** Every frame that would be refused first requests a standby with room (`PathSelector::request_standby`). A delay that
  appeared at once and has neither grown nor caused excess loss (`DelayEstimator::is_delay_step`) counts neither for the
  low-priority limit nor as growth. The tester's cases then delivered 600 of 600 frames in 4 of 4 runs.
- **Test:** `ElasticCallTest.LowPriorityLeavesAShortQueueForAnIdleStandby`, `RefusalEndsWhenAStandbyBecomesUsable` and
  `LowPriorityIsNotRefusedForASlowerRoute`; `LinkBudgetTest.JitterOnASlowerRouteRefusesNothing`.
- **Cost:** If the standbys have the same queue, a low-priority call tries them before it yields.
- **Not fixed:** Without a standby, a slower route can still refuse. The table counts refusals in 200 runs of the estimator and
  its budget alone, with a deadline of 400 ms. A large level delay with some loss looks like the full queue of
  bug-storm-4-long-deadline-queue.md, which must refuse. `tests/known_issues/test_refusal_on_slower_route.py` shows it.

| Route | Before | After |
|---|---|---|
| 35 ms slower, jitter of 0 to 12 ms | 66 | 3 |
| The same with 3% loss | 132 | 7 |
| 100 ms slower, no jitter, 1% loss | 62 | 62 |
