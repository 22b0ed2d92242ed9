# Calls with a long deadline kept a queue that silenced an emergency call

- **Found by:** the storm tester (a model).
- **Symptom:** The emergency call had a gap of 6 to 8 s.
- **Cause:** A standing queue was judged by the sender's own deadline.
- **Fix:** It is judged by the default deadline, or by 50 ms of queue on a slower path. That left a gap of 4.7 s.
  A low-priority talkspurt at its minimum bitrate is now refused at once at 10 to 30 ms of queue, and
  retries after 5 to 8 s.
- **Test:** `LinkBudgetTest.RefusesForAFullQueueThatALongDeadlineTolerates`,
  `ElasticCallTest.OnlyLowPriorityIsRefusedForAQueueThatItsDeadlineTolerates`.
- **Cost:** A call with a long deadline can be refused although its own frames are on time.
