# clifix-4: a `send` made no new copy after an overlapping one was killed

Found by the tester of the CLI's fixes (a model). It exited with 0, although the same command had succeeded before.

**Cause.** The killed command held the confirmation, so that its own repetition would skip the delivered files.

**Fix.** Partly fixed. If both commands had the same files, the confirmation is applied. Otherwise the next command may
repeat either one, and it skips those files once.

**Test.** `test_send_makes_a_new_copy_after_its_concurrent_duplicate_is_killed`.

**Cost.** None.
