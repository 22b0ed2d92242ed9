# files-16: a refused `send` left most files queued

Found by the transfers tester (a model). A later `up` delivered that part of the directory.

**Cause.** `send` exited at the first failure that concerns the peer.

**Fix.** It follows every transfer to its end, and prints one message for them. Transfers that do not fail within 5 s of
the last are reported as queued.

**Test.** `test_failure_of_the_peer_leaves_nothing_queued`.

**Cost.** The refusal of a large directory takes one round trip per 32 files.
