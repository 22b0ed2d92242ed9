# limits-4: a false DNS answer redirected media

- **Found by:** the limits tester (a model).
- **Symptom:** One false answer for `ipv4only.arpa` sent media to an outsider and silenced the call.
- **Cause:** The prefix was adopted without any check.
- **Fix:** `Nat64Discovery` runs server handshakes through both prefixes. It adopts the new one only if it
  answers and the current one does not. On a new network it does not wait for the timeout of the current one,
  and returns to it if it answers after all.
- **Test:** `test_false_nat64_prefix_gets_no_media` in tests/lab/test_addressing.py.
- **Cost:** A move to a network with another prefix takes one handshake longer.
