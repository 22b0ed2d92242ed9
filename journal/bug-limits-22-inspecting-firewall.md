# limits-22: TLS lost every race to plain TCP that a firewall then ended

- **Found by:** the limits tester (a model).
- **Symptom:** The phone never got a working connection.
- **Cause:** The first preface won, whatever had happened before.
- **Fix:** Early failures are counted per transport, and a connection of a better transport replaces the
  first.
- **Test:** `test_tls_replaces_plain_tcp_that_a_firewall_ends_after_its_first_packets` in
  tests/lab/test_tcp_faults.py.
- **Cost:** None.
