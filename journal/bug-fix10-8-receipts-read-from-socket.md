# fix10-8: receipts that were read from a Unix socket repeated

- **Found by:** a tester of the transfer and call fixes (a model).
- **Symptom:** The reader had read 19 of 20, and the next `up` repeated all 20.
- **Cause:** `SIOCOUTQ` includes the kernel's overhead, so receipts were confirmed only when the socket was empty.
- **Fix:** `up` asks `unix_diag` for the size of the reader's queue. Where that cannot answer, as for a socket of another
  network namespace, `SIOCOUTQ` is the upper bound, and a line that was read can still repeat.
- **Test:** `test_only_the_unread_receipt_on_a_socket_repeats`.
