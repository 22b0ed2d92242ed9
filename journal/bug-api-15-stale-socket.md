# api-15: another user's stale control socket blocked commands

Found by the API tester (a model). After a kill of `sudo roamlink up`, the user's `up` failed.

**Cause.** A refused connection ended the command before it tried the lock.

**Fix.** The command tries the lock first, and replaces the socket if the lock is free.

**Test.** `test_stale_socket_that_refuses_connections_blocks_nothing`.

**Cost.** None.
