# fix19-1: a concurrent deadline change was taken for an echo

- **Found by:** the tester of the call fixes (a model).
- **Symptom:** In an outage, alice set 40 ms and then 400 ms, and bob 40 ms. Afterwards 400 ms applied, and bob got every frame late.
- **Cause:** Bob's change had the revision and value of alice's first, so it looked like its echo. Also, an end stopped listing
  its unacknowledged change once the peer's was no longer, so in a one-way outage the peer's next change won.
- **Fix:** Each end issues revisions of its own sequence, and lists its change until that is acknowledged. The format is unchanged.
- **Test:** `DeadlineChangeTest.ShorterOfConcurrentChangesAppliesUntilTheNextChange`, `UnacknowledgedChangeSurvivesAShorterDeadline`,
  `tests/known_issues/test_concurrent_equal_deadline.py`.
- **Cost:** None measured.
