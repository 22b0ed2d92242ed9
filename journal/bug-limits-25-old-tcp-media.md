# limits-25: a paused server forwarded old media from TCP senders

- **Found by:** the limits tester (a model).
- **Symptom:** About 20 packets older than 1 s followed each pause.
- **Cause:** The gateway turned buffered frames into new datagrams, whose age the relay cannot see.
- **Fix:** A tick of 10 ms bounds the age of unread frames, and media beyond the limit is dropped.
- **Test:** `test_paused_server_drops_the_media_that_waited_in_its_tcp_buffer` in
  tests/lab/test_tcp_faults.py.
- **Cost:** None.
