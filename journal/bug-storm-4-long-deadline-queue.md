# Calls with a long deadline kept a queue that silenced an emergency call (partly fixed)

- **Found by:** the storm tester (a model).
- **Symptom:** The emergency call had a gap of 6 to 8 s.
- **Cause:** A standing queue was judged by the sender's own deadline.
- **Fix:** It is judged by the default deadline, or by 50 ms of queue on a slower path. The gap is now 4.7 s, against 1.8 s beside
  default deadlines; the rest was not traced.
- **Test:** `LinkBudgetTest.RefusesForAFullQueueThatALongDeadlineTolerates`.
- **Cost:** A call with a long deadline can be refused although its own frames are on time.
