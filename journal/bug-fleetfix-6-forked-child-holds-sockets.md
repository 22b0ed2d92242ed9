# A forked worker kept the Endpoint's ports

- **Found by:** the tester of the fleet fixes (a model).
- **How it showed:** After `close`, `add_link` on the same port failed while a `multiprocessing` worker existed, and
  `roamlink status` waited on the inherited control socket.
- **Cause:** The fork handler closed only the state directory's lock.
- **Fix:** `FileDescriptor::set_close_on_fork` covers the lock, the UDP and TCP sockets, and the control socket with its
  clients.
- **Test:** `test_forked_child_holds_no_socket`.
