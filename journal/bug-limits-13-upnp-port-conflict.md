# limits-13: UPnP gave the second phone with one port no mapping

- **Found by:** the limits tester (a model).
- **Symptom:** Its calls stayed on the relay.
- **Cause:** Error 718 was final.
- **Fix:** Up to seven other public ports are tried.
- **Test:** `test_phone_whose_port_another_has_mapped_by_upnp_gets_a_direct_path` in
  tests/lab/test_port_mapping.py.
- **Cost:** None.
