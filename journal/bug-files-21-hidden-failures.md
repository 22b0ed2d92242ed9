# files-21: `send --timeout` hid the files that failed

Found by the transfers tester (a model). It said only that the unsent files stay queued.

**Cause.** Failures were printed only when every transfer had finished.

**Fix.** Before any exit, `send` waits for the inspection of every source, prints each failure, and counts them in its
last message.

**Test.** `test_timeout_names_the_files_that_failed`.

**Cost.** None.
