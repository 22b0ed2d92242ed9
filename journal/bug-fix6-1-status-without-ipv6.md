# `pool status` printed only an error on a machine without IPv6 sockets

- **Found by:** the tester of the operator fixes (a model).
- **Cause:** The fix of ops4-4 probes a server's silent addresses alone, and passed on the failure to open a socket for them.
- **Fix:** Those addresses count as unreachable from this machine.
- **Test:** `tests/lab/test_operator_without_ipv6.py`.
