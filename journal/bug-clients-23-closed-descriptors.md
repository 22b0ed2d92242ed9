# The library aborted a process with closed standard descriptors

- **Found by:** the clients tester (a model).
- **How it showed:** SIGABRT when the Endpoint was freed.
- **Cause:** libuv took a descriptor below 3, and asserts when it closes one. A transfer's file could also have taken
  descriptor 1, and then received the application's output.
- **Fix:** `Endpoint::open` opens /dev/null on each closed one, in the direction in which its use still fails.
- **Test:** `test_endpoint_takes_no_closed_standard_descriptor` in `tests/bindings/test_process_lifecycle.py`.
