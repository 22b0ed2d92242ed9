# guardsfix-2: a short outage silenced a listener on TCP for seconds

- **Found by:** the tester of the gateway and TCP fixes (a model).
- **Symptom:** Gaps of up to 4.2 s after an outage of 600 ms at the start of a talkspurt.
- **Cause:** The fix of limits-3 resets the connection, and the outage dropped the reset. The listener had
  nothing to send, so it kept the dead connection until its next periodic packet.
- **Fix:** While a connection carries a peer's packets, the device pings it after 500 ms without a frame.
- **Test:** `test_silent_listeners_notice_a_reset_that_an_outage_dropped` in tests/lab/test_tcp_faults.py.
- **Cost:** Two pings per second on the TCP connection of a silent session, and for 10 s after it.
