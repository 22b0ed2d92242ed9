# clients-20: a hang-up cut another recording

Found by the clients tester (a model). A call that arrived just after a hang-up with `--deadline 2000` lost 2 s.

**Cause.** Its media waited on the only worker behind the draining call.

**Fix.** See field-4: each has its own thread. Frames also wait for the media.

**Test.** `test_draining_call_delays_no_other_recording`.

**Cost.** None.
