# api-5: the bridge dropped datagrams silently

Found by the API tester (a model). Nothing arrived at a FORWARD on another host from a LISTEN on loopback, and frames
beyond the call's queue limit vanished.

**Cause.** The results of `sendto` and `send_frame` were ignored.

**Fix.** That pair of addresses is a usage error, and both failures give a warning with a count.

**Test.** `test_loopback_bridge_to_another_host_is_refused`.

**Cost.** None.
