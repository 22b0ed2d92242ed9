# clients-7: Ctrl-C on one command ended the others

Found by the clients tester (a model). The calls of commands that shared its Endpoint ended with `endpoint_stopped`.

**Cause.** The signal was never read, so the wait for the other commands saw it again.

**Fix.** The first signal is consumed. Only a further one stops a shared Endpoint.

**Test.** `test_first_signal_leaves_the_calls_of_other_commands_running`.

**Cost.** None.
