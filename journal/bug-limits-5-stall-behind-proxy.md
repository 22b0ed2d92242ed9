# limits-5: a connection that stalled behind a proxy was kept

- **Found by:** the limits tester (a model).
- **Symptom:** The call ended with `hold_expired`.
- **Cause:** Only TCP acknowledgements were watched, and a proxy sends those itself.
- **Fix:** After 1 s without an answer the device sends a ping frame, and replaces the connection if nothing
  arrives in 2 s.
- **Test:** `test_connection_that_stalls_behind_a_proxy_is_replaced` in tests/lab/test_tcp_faults.py.
- **Cost:** One ping per second on a connection that only sends.
