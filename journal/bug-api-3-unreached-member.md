# api-3: a group call succeeded although a member was never reached

Found by the API tester (a model). `call bob carol --input FILE` exited with 0 while carol was off.

**Cause.** Members that were still connecting got the group's `local_close`.

**Fix.** When `--input` or `--duration` ends the call, they get `peer_unreachable`.

**Test.** `test_member_that_was_never_reached_is_a_failure`.

**Cost.** None.
