# A forked child's exit ended the parent's calls

- **Found by:** the clients tester (a model).
- **How it showed:** A Python child that only called `sys.exit` sent a close under the parent's keys and crashed, and
  the parent's `close` hung.
- **Cause:** Exit handlers and destructors closed the child's copy, which shares sockets and epoll instances with the
  parent and has no threads.
- **Fix:** The library records its process id. In another process the Endpoint counts as closed, `close` does nothing,
  and the object is never freed. That covers C and C++ too, and a child can no longer reuse a packet number. A related
  lead was confirmed: a garbage collector that freed the Endpoint within the log function made that thread join itself.
  Such a `close` now completes on another thread.
- **Test:** `test_forked_child_cannot_affect_the_endpoint` and
  `test_garbage_collector_frees_the_endpoint_within_the_log_function` in `tests/bindings/test_process_lifecycle.py`.
- **Cost and remainder:** One `getpid` per call into the core.
