# core10-2, ops10-7: A speaker sent media to the former address of a gateway or a server

- **Found by:** Independent tests of address takeovers, and of servers that move.
- **Symptom:** The new owner of a gateway's address got voice for up to 2.5 s, and that of the only server's without end. After a
  failover, about 6 frames went to the former address of a server that had never answered there.
- **Cause:** A relayed path always counted as leased. The relay applied P1 to the listener, and nobody to the relay or the gateway.
- **Fix:** `FirstHopLeases` applies both limits of P1 to each relay and each gateway link, for the whole device. A tunnel applies its 4.7 s
  to a client's media too.
- **Cost:** See below. After an outage of over 300 ms, a speaker needs one round trip to the relay before its frames leave.
- **Test:** `FirstHopLeaseTest`; `TunnelTableTest.ClientSendsNoMediaToAGatewayThatWasSilentForFiveSeconds`;
  `tests/known_issues/test_takeover_behind_gateway.py` (260 to 280 ms) and `test_moved_server.py`.

## Design

| Question | Choice | Reason |
|---|---|---|
| Per path, link or device? | One lease per relay for the device, and one per gateway link | Each path would give the new owner 300 ms of its own, and would need its own probes. |
| Hide an unleased path from the selection? | No: a probe replaces its packet | The path's timeouts, and so the failover, stay as they were. |
| Which leases are kept in silence? | Only that of each connection's best relay | A talkspurt obtains the others in the round trip in which it would notice that this one has failed. |

The first version only withheld frames, and probed every 40 ms. The mean resumption after an outage of 1.5 s rose from 153 and 149 ms to
173 and 176 ms (`RecoveryTest`, seeds 1 and 4), and the on-time ratio of reattached streams at the peak fell from 0.9864 to 0.9832.
Sending the withheld frames with the first answer gave 163 and 164 ms, and a probe for each packet on an uncongested link 153 and 154 ms.
A transfer over an RTT of 3.2 s used 3% of its link, until several probes could be in flight and the limit followed the link's base RTT.

`peak_tower_failure` at scale 0.025, seeds 1 and 2:

| | Before | After |
|---|---|---|
| Gap p99, ms | 80, 520 | 80, 140 |
| On-time ratio | 0.9881, 0.9797 | 0.9878, 0.9817 |
| Bytes of checks in the steady phase, beside 50 MB of voice | 3.8 MB, 3.9 MB | 4.8 MB, 4.9 MB |
| Failing fuzzer seeds of 400, none for safety | 3 | 3 |

Seed 2 varies this much with any change, so its gain is chance.

A lease names a server and not an address, so an answer in one address family also counts for the other.

On an uplink of 52 kbit/s, the probe for the last media fell into the pauses in which the queue drains. The on-time ratio of
`ThinLinkTest.EmergencyCallDrainsItsOwnQueue` was 0.256 over 30 seeds, against 0.264 before. That probe now waits 160 ms on a congested uplink: 0.264.

The strict rule silenced a speaker whose downlink paused for 1.5 s, which `test_downlink_pause_does_not_interrupt_uplink_audio` forbids.
A speaker cannot tell that from a takeover of every server's address. So the 300 ms are waived while nothing arrives from any of several
servers. **This leaves a case open:** a takeover during such a silence gets ciphertext for up to 5 s. A lease also ran out in such a pause, so it is renewed after 3 s
while media flows. The figures above predate both changes.

With the early renewal, two of three runs of the peak at scale 0.0125 fell to on-time ratios of 0.967 and 0.977. A congested or settling link now takes
no early or spare probes, and requests reports for a lease only every 120 ms. Seeds 2, 3, 5, 6 and 7 of the final code, with the ranking of core10-8:

| | Before | After |
|---|---|---|
| Gap p99, ms | 120, 100, 80, 60, 420 | 100, 400, 300, 60, 80 |
| Mean on-time ratio | 0.9836 | 0.9844 |
