# clients-15: `send --timeout` failed for a delivered file

Found by the clients tester (a model). It happened after Ctrl-Z beside `up`.

**Cause.** The clock was checked before the waiting events were read.

**Fix.** The timeout applies only when no event waits.

**Test.** `test_paused_send_does_not_time_out_after_the_delivery`.

**Cost.** None.
