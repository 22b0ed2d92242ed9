# operator-25: a phone with an old map and no UDP never found the pool

- **Found by:** the operator tester (a model).
- **Symptom:** No registration after its three home servers were removed.
- **Cause:** TCP was tried only to the home servers.
- **Fix:** Until the TCP link exists, each server that gets an unanswered UDP request is tried too.
- **Test:** `test_phone_connects_to_other_servers_if_no_home_server_answers` in tests/lab/test_tcp_faults.py.
- **Cost:** None.
