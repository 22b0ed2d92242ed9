# A Python listing hung in a destructor at exit

- **Found by:** the tester of the fleet and binding fixes (a model).
- **How it showed:** `list_transfers` never returned in a destructor at exit. The bug was never released.
- **Cause:** The first fix of clients-8 listed on another thread. A thread that starts during finalization never runs.
- **Fix:** No thread is used; see bug-clients-8.
- **Test:** `test_listing_works_in_a_signal_handler_and_at_exit`.
