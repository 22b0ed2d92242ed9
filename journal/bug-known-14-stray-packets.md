# The promise check missed stray media that changed its source

- **Found by:** the history tester (a model).
- **How it showed:** The check reported "within 280 ms" while ciphertext reached an address's new owner for 1,070 ms.
- **Cause:** It timed each source address separately, and a sender tries the direct path and each relay in turn.
- **Fix:** One connection's packets to one address are timed together.
- **Test:** `test_stray_media_is_timed_across_the_relays_that_forward_it`.
- **Cost and remainder:** The check also has group calls, elastic calls and streams, each rule with a planted bug. Still open: it and
  the simulator have exemptions that the promises lack (`tests/known_issues/test_promise_check_exemptions.py`).
