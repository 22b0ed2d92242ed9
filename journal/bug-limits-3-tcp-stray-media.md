# limits-3: TCP retransmitted media to the new owner of an address

- **Found by:** the limits tester (a model).
- **Symptom:** Ciphertext reached the new owner for 1.9 s.
- **Cause:** The kernel retransmits until `TCP_USER_TIMEOUT`, 3 s.
- **Fix:** The gateway reads `TCP_INFO`, and resets a connection whose media has had no answer for 280 ms
  (plus two RTTs above 220 ms).
- **Test:** `test_server_aborts_connection_with_unacknowledged_media` in tests/lab/test_tcp_faults.py.
- **Cost:** An outage of 280 ms during a call on TCP now costs a new connection. The gateway wakes every 10 ms
  while it has clients.
