# limits-21: a move to NAT64 took seconds

- **Found by:** the limits tester (a model).
- **Symptom:** Gaps of 1.7 s with 30 named servers, and of 5 s if the resolver was late.
- **Cause:** The prefix waited for every host name, and a failed query for 5 s.
- **Fix:** The prefix has its own queries, repeated from 50 ms on after a change of links.
- **Test:** `test_nat64_prefix_is_queried_again_before_the_next_resolution` in tests/lab/test_addressing.py.
- **Cost:** Up to 11 queries after a move to an IPv6-only network without DNS64.
