# clients-27: Ctrl-Z on the first command held another's call

Found by the clients tester (a model). It happened when the paused command had started the Endpoint.

**Cause.** That Endpoint runs in the first command's process.

**Fix.** `status --watch` runs it in a child process. `call` and `send` keep it, because pausing `send` must pause its
upload, and ignore Ctrl-Z during another command's call. SIGSTOP of those two, or a pause that precedes the other call,
still stops the Endpoint.

**Test.** `test_paused_watch_stops_no_other_command`, `test_ctrl_z_is_ignored_only_during_the_call_of_another_command`.

**Cost.** None.

**Tried.** With `EndpointProcess` in `call` too, `test_second_call_connects` passes. It was not kept: three fault tests pause
`call` to pause its Endpoint (`test_datagram_that_waited_past_its_deadline_is_not_delivered`,
`test_member_returns_after_the_owner_was_out_of_reach`, `test_speech_from_before_a_stall_is_not_played_late`), the child
outlives a killed `call` briefly, so that an `up` can be refused, and `send` would still have the bug.
