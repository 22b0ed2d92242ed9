# clients-26: the start of `--input` was lost

Found by the clients tester (a model). A group's slower member missed 0.2 s, and so did a peer on a new path of 85 ms.

**Cause.** The file started at the first member's connection. On the slow path, the clock estimate doubted
every base delay over 70 ms until it had been constant for 450 ms.

**Fix.** The file starts once no peer is connecting, or 1 s after the first has connected. A peer that never connects
before the end is `peer_unreachable` (api-3). The doubt ends with the first round trip if that agrees with the links' delay through
the pool and with a packet from 150 ms before.

**Test.** `test_input_waits_for_a_member_that_is_still_connecting`, `test_member_that_was_never_reached_is_a_failure`,
`SlowPathTest.NewCallLosesNoFrameOnceItIsConnected`.

**Cost.** With an offline member, the input starts 1 s later.
