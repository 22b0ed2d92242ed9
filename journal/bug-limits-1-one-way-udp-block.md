# limits-1: a block of outgoing UDP went unnoticed

- **Found by:** the limits tester (a model).
- **Symptom:** 13 s of silence before the TCP fallback.
- **Cause:** Proof requests, which a relay sends unasked, counted as answers.
- **Fix:** Only responses count.
- **Test:** `test_proof_requests_do_not_hide_a_block_of_outgoing_udp` in tests/lab/test_tcp_faults.py.
- **Cost:** None.
