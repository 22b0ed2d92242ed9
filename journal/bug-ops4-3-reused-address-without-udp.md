# Without UDP, a new server at a removed one's address gives a phone no map

- **Found by:** the operator tools tester (a model)
- **How it showed:** After every server was replaced at its address, a phone that returned on a network without UDP
  never registered.
- **Cause:** The TCP preface holds 7 bytes of the server's key, and both ends close the connection if they differ.
- **Fix:** Open, and not attempted. Ignoring those bytes would let the wrong server win the race among the addresses of
  a server. A fix needs such a connection as a last resort, for the registry only.
- **Test:** `tests/known_issues/test_reused_address_without_udp.py`, which is expected to fail.
