# Talkspurts and failovers met suspended leases (three causes of many)

- **Found by:** A model that traced failing fuzz seeds of the simulator.
- **Symptom:** Seeds 488, 1000007 and 1000059, and `StressTest.CallsSurviveALinkAndARelayThatFailTogether`, had gaps
  beside a working path.
- **Cause:** Copies from a failed link suspend the leases of all relays, and their checks waited for the link to settle.
  A link that had returned silently stayed suspended although the peer reported from it. No timer noticed a lease that
  lapsed after the last packet before a silence.
- **Fix:** A speaker whose standbys all use the active relay checks the others at once, as does one whose active path is
  too slow. An urgent packet from a link without any lease resumes its relays, on the condition of a recent proof. The
  end of the active path's lease is a timeout.
- **Test:** Those seeds of the fuzz tests, and the stress test. Other causes of known-4 remain.
- **Cost:** A few more checks after a failover.

Traces of the runs that `tests/sim/known_failures.txt` lists for this bug:

| Run | Trace |
|---|---|
| 352 | Both phones' links go down and return, and the only server is cut off 0.5 s later. Frames go to that relay; the direct path that works is first checked at 10.475 s, after a second outage of the links. |
| 1000084 | Wi-Fi, a server and both LTE addresses fail within 1.3 s. The first 8 frames go to the dead relay or link, and the receiver drops the next ones until a round trip follows the sender's suspend. |
| 3000020 | All links fail briefly, and two of four servers crash within 1.2 s. One end answers only through a dead relay, so the other has no lease for 37 frames. The seed also needs its LTE of 50 kbit/s, whose queue delays the checks before that. |
| 3000022 | Both servers crash 0.4 s after a move to NAT64, before the ends have a direct path. |
| 3000028 | Both ends get new LTE addresses in a partition, and two of four servers pause. After the partition, the search takes 0.9 s to reach the peer's new address. |
| 3000050 | Both ends move during a partition. Frames go to the two unreachable relays for 300 ms, and the next relay takes 107 ms. |
| 3000092 | Both servers restart 1.7 s after one end has moved to TCP. The connection is still held 0.8 s later, so a talkspurt loses 7 frames until its check is answered. |
| `FieldTest.DualStackLinkSurvivesASilentRebindOverIpv6` | In seed 5, the NATs rebind 225 ms apart. The second rebind breaks the relay path to which the first had moved the frames. |
