# ops7-4a: running phones do not register again after all copies of their record are lost

- **Found by:** The operator tools tester (a model).
- **Symptom:** After a pool's only server was redeployed within seconds, `lookup` said for 150 s that a phone had never registered.
- **Cause:** By reading, `RecordPublisher` repeats nothing until its content changes.
- **Fix:** Open, and not tried.
- **Test:** `tests/known_issues/test_operator_misleading_results.py`, expected to fail.
- **Later:** Fixed; see [lost-records.md](lost-records.md).
