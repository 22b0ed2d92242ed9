# clifix-2: the fix of api-9 played the later copy

Found by the tester of the CLI's fixes (a model). A voice was 0.7 s late when another caller used a long deadline.

**Cause.** The call with the lowest id kept the copy.

**Fix.** The call with the shortest deadline keeps it.

**Test.** `AudioEngineTest.PlaysTheCopyWithTheShortestDeadline`.

**Cost.** None.
