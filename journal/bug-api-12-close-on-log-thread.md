# Python's garbage collector aborted the process from the log thread

- **Found by:** the clients tester (a model).
- **How it showed:** A collection within the log function freed an unreferenced Endpoint, and the process aborted.
- **Cause:** `close` joined the thread on which it ran.
- **Fix:** A `close` within the log function completes on another thread.
- **Test:** `test_garbage_collector_frees_the_endpoint_within_the_log_function` in
  `tests/bindings/test_process_lifecycle.py`.
