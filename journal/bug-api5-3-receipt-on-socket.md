# api5-3: `up` confirmed an unread `file_received` line on a socket

- **Found by:** a tester of the commands (a model).
- **Symptom:** If stdout was a socket pair, as under Node.js, and its reader crashed, the event never repeated.
- **Cause:** Unread bytes were counted only for a pipe.
- **Fix:** A socket must have an empty queue, and must not have been reset.
- **Test:** `test_receipt_on_a_socket_repeats_until_it_is_read`.
