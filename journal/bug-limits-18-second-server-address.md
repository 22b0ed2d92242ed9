# limits-18: only the first address of a server was used

- **Found by:** the limits tester (a model).
- **Symptom:** A phone never reached a server whose first A record was unreachable.
- **Cause:** `ServerInfo::find_address` returns the first, and nothing tried the others.
- **Fix:** `NameResolver` maps the first address to another signed one if only that completes a handshake. TCP
  tries all of them.
- **Test:** `test_phone_uses_the_second_address_of_a_server_whose_first_is_unreachable` in
  tests/lab/test_addressing.py.
- **Cost:** One handshake per 10 minutes with each server that has several addresses of one family.
