# A raising signal handler lost an event or a list entry in Python

- **Found by:** the clients tester (a model).
- **How it showed:** An event that arrived within 200 ms of a KeyboardInterrupt was discarded, and `list_transfers`
  returned 2,999 of 3,000.
- **Cause:** The handler runs when the native call returns, after it has taken the event. ctypes discards an exception
  in a callback, also one at its first instruction, so a `try` there is not enough.
- **Fix:** An interrupted event is kept for the thread's next call. A listing's callback is a generator, which resumes
  within its `try`. Listing on another thread was tried first, and hung (bug-fleetfix-3).
- **Test:** `test_exception_in_wait_event_loses_no_event` and `test_interrupted_list_raises_or_is_complete` in
  `tests/bindings/test_process_lifecycle.py`.
- **Cost and remainder:** `fileno()` is not readable for the kept event (fleetfix-9).
