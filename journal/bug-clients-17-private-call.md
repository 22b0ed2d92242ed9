# clients-17: a private call reached a merged group

Found by the clients tester (a model). After bob declined `call bob`, its audio went to carol, a member of bob's group
that `up` had answered.

**Cause.** `Conversation::sends_to` sent on every merged call whose owner had left the command's own call.

**Fix.** A merged group gets a frame only if the command lists all its members at that moment. Answered calls are merged
only after the command's media has opened, so a bad `--input` hangs up none of them.

**Test.** `test_declined_call_reaches_no_member_of_an_answered_group`, `test_unusable_input_hangs_up_no_answered_call`.

**Cost.** None.
