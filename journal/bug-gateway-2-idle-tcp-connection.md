# gateway-2: a call during a short outage made an idle phone on TCP unreachable

- **Found by:** the second API tester (a model).
- **Symptom:** A phone without UDP lost its link for 5 s, and a call arrived meanwhile. The call did not connect after
  the link had returned.
- **Cause:** The server's kernel dropped the connection after 3 s without an acknowledgement. The idle phone had
  nothing to send, so it noticed only at its next keepalive.
- **Fix:** While a connection has unacknowledged bytes, the server extends its `TCP_USER_TIMEOUT` by 2 s at a time, until
  the connection's idle timeout. A long fixed timeout would let the retransmissions back off. Unacknowledged media still
  resets a connection after 300 ms.
- **Test:** `test_call_to_an_idle_phone_connects_when_its_link_returns` and
  `test_server_retransmits_to_an_idle_phone_without_backoff` in tests/lab/test_tcp_faults.py.
- **Cost:** A vanished phone's connection keeps its descriptor until the idle timeout.
