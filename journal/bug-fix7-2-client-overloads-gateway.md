# fix7-2: a client's steady overload silences its gateway's own call (open)

- **Found by:** the tester of the path fixes (a model).
- **Symptom:** On a 400 kbit/s uplink with a client that sends 900-byte frames, the gateway's call has gaps of 0.6 to 5
  s.
- **Cause:** From reading, not traced: `ForwardingLimiter::adapt_rate` remembers no capacity, so the limit grows until
  the overload returns.
- **Fix:** None was tried.
- **Test:** `tests/known_issues/test_client_overloads_gateway.py`, which is expected to fail.
