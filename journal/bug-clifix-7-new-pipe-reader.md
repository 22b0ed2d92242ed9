# clifix-7: the fix of files-11 stopped confirming after one EPIPE

Found by the tester of the CLI's fixes (a model). Events that a named pipe's new reader had read repeated at the next
start.

**Cause.** Unread receipts were discarded after any EPIPE.

**Fix.** They stay, and are checked twice a second.

**Test.** `test_event_that_a_new_reader_of_the_pipe_has_read_is_confirmed`.

**Cost.** None.
