# clients-25: two JSON events lacked documented fields

Found by the clients tester (a model). `call_closed` with `endpoint_stopped` had no `peer`, `call` or `message`, and
`transfer_failed` of `up` no `name`.

**Cause.** Both were built without them.

**Fix.** `call` prints a complete event for each open peer, and `TransferFailedEvent` carries the name.

**Test.** `test_first_signal_leaves_the_calls_of_other_commands_running`,
`test_cancel_without_up_tells_the_receiver_and_continues_after_an_error`.

**Cost.** None.
