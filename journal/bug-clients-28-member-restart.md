# clients-28: a group call ended when its only member restarted

Found by the clients tester (a model). The owner's command exited with 1 and invited nobody again.

**Cause.** The CLI treated `disconnected` like `left`.

**Fix.** The call stays open for each member that was connected and has not left.

**Test.** `test_only_connected_member_is_invited_again_after_its_restart`.

**Cost.** None.
