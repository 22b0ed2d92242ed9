# add_link failed after remove_link, and a listing after close succeeded

- **Found by:** the clients tester (a model).
- **How it showed:** A fixed port was still in use when `remove_link` had returned. `roamlink_list_transfers` returned
  no transfers and success after `close`.
- **Cause:** Sockets are closed later, by the network thread. The C++ listings have no error result, and the C functions
  added none.
- **Fix:** If its address is in use, `add_link` waits for the pending closes and binds again. The C listings return
  `ROAMLINK_CLOSED`.
- **Test:** `ApplicationLinkTest.AddsLinkOnThePortOfARemovedOne`, and `test_listing_after_close_fails` in
  `tests/bindings/test_process_lifecycle.py`.
