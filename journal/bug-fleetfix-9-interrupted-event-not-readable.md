# `fileno()` was not readable for an event that an interrupted wait had kept

- **Found by:** the tester of the fleet fixes (a model).
- **How it showed:** After a KeyboardInterrupt in `wait_event`, a select loop did not wake for the event, and no other
  thread got it.
- **Cause:** The event was kept in thread-local state, which the descriptor did not reflect.
- **Fix:** Interrupted events wait in a list of the Endpoint. `fileno()` is an epoll descriptor over the native one and
  a pipe for that list.
- **Test:** `test_interrupted_event_wakes_other_consumers`.
- **Cost and remainder:** Three more descriptors for each Endpoint.
