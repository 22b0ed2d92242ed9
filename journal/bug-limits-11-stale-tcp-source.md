# limits-11: connections from a removed address were kept

- **Found by:** the limits tester (a model).
- **Symptom:** A new IPv4 address on a dual-stack link cost 3.3 s.
- **Cause:** They ended only by timeout.
- **Fix:** A change of the link or of the translator replaces the connections whose addresses changed.
- **Test:** `test_connections_from_a_removed_address_are_closed_at_once` in tests/lab/test_tcp_faults.py.
- **Cost:** None.
