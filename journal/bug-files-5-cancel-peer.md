# files-5: `cancel --peer` stopped at a completed transfer

Found by the transfers tester (a model). It exited with 1 and left most of a running directory alone.

**Cause.** The loop tolerated only an unknown id.

**Fix.** `cancel` goes on after any error about one transfer. It prints "Cancelled" only at the transfer's failure
event, when the cancellation is durable and the peer has had time to learn of it.

**Test.** `test_cancel_peer_ends_a_running_directory`,
`test_cancel_without_up_tells_the_receiver_and_continues_after_an_error`.

**Cost.** With an offline peer, `cancel` takes 3 s.
