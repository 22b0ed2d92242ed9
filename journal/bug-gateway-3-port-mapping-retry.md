# gateway-3: one unanswered port mapping request cost the direct path for 30 minutes

- **Found by:** the second API tester (a model).
- **Symptom:** If the router did not answer the first request, calls between symmetric NATs stayed on a relay.
- **Cause:** A failed request was repeated only after 30 minutes.
- **Fix:** It is repeated with a backoff from 10 s to 10 minutes, when a server's answer shows that the radio is awake.
  A UPnP search asks for its device types at once, so a request that fails ends sooner.
- **Test:** `test_request_is_repeated_after_the_router_did_not_answer` in tests/lab/test_port_mapping.py.
- **Cost:** Behind a router without port mapping, a request every 10 minutes instead of every 30, and six more at first.
