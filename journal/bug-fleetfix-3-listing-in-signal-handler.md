# A Python listing hung in a signal handler

- **Found by:** the tester of the fleet and binding fixes (a model).
- **How it showed:** `list_transfers` never returned in a signal handler. The bug was never released.
- **Cause:** The first fix of clients-8 listed on another thread. The handler ran within `Thread.join`, which holds a
  lock that the next thread needs.
- **Fix:** No thread is used; see bug-clients-8.
- **Test:** `test_listing_works_in_a_signal_handler_and_at_exit`.
