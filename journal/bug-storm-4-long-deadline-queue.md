# Calls with a long deadline kept a queue that silenced an emergency call

- **Found by:** the storm tester (a model).
- **Symptom:** The emergency call had a gap of 6 to 8 s.
- **Cause:** A standing queue was judged by the sender's own deadline.
- **Fix:** It is judged by the default deadline, or by 50 ms of queue on a slower path. That left a gap of 4.7 s.
  A low-priority call that has been at its minimum bitrate for 0.6 s is now refused at once at 10 to 30 ms of queue, and
  retries after 5 to 8 s. The gap was 1.5 s in the lab.
- **Test:** `LinkBudgetTest.RefusesForAFullQueueThatALongDeadlineTolerates`,
  `ElasticCallTest.OnlyLowPriorityIsRefusedForAQueueThatItsDeadlineTolerates`, `tests/lab/test_emergency_beside_long_deadlines.py`.
- **Cost:** A call with a long deadline can be refused although its own frames are on time.
