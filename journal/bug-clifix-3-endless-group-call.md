# clifix-3: the fix of clients-28 left a call open for ever

Found by the tester of the CLI's fixes (a model). It happened when its last member had crashed.

**Cause.** The wait for that member had no limit.

**Fix.** The call ends after 25 s without a member.

**Test.** `test_group_call_ends_if_its_lost_member_does_not_return`.

**Cost.** None.
