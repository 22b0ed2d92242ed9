# clients-2: `up` ignored a raised deadline

Found by the clients tester (a model). After the peer's `set_deadline`, `up` discarded every frame on a slow path.

**Cause.** The daemon copied the deadline once, and no interface gave the current one.

**Fix.** `Frame::deadline` carries it. The daemon's check and the playout buffer use it.

**Test.** `test_frames_pass_after_the_peer_raises_the_deadline`.

**Cost.** None.
