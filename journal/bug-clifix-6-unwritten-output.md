# clifix-6: the fix of clients-6 skipped a group's recording

Found by the tester of the CLI's fixes (a model). It happened when one member declined and the others were silent.

**Cause.** One refusal marked the whole call as declined.

**Fix.** The output is kept only if no peer answered.

**Test.** `test_silent_group_is_recorded_although_a_member_declines`.

**Cost.** None.
