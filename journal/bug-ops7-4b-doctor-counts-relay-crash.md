# ops7-4b: `doctor` counts a relay's crash as loss of the link

- **Found by:** The operator tools tester (a model).
- **Symptom:** 37% loss on a loss-free link.
- **Cause:** By reading, `find_working_relays` runs only before the measurement.
- **Fix:** Open, and not tried.
- **Test:** `tests/known_issues/test_operator_misleading_results.py`, expected to fail.
- **Later:** Fixed; see [lost-records.md](lost-records.md).
