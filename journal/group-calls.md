# Group calls: pairwise calls with one shared packet

A crew's speaker uploaded one copy per listener: 6.0 times the bytes of one call for six listeners.

## Design

A group call has one ordinary call per pair of members. A transport of its own for groups would have needed its own leases,
feedback, delay estimates and retransmission, and a fallback for the case without a server. Instead, packets with the same frames
are merged as they leave (`FanOutSender`), and the listener turns its part back into a realtime packet of its connection. The price
is 23 bytes per listener and packet, feedback from each listener, and n(n-1)/2 connections.

The first relay passes each copy on as a forward request in the sender's name, so the second relay needs no new rule for routes,
proofs or shares.

Only the owner's member list spreads. Lists merged from all members would let a removed member add itself again or remove others.
So nobody can join while the owner is out of reach, and a restart of the owner ends the call.

## Uplink (simulated, seven phones on separate LTE networks, frames of 80 B)

| | Speaker's IP bytes per second | Ratio |
|---|---|---|
| One listener, direct | 6,976 | 1 |
| Six, pairwise | 41,586 | 5.96 |
| Six, shared, one frame per packet (voice only) | 14,050 | 2.0 |
| Six, shared, in pairs | 9,424 | 1.35 |

So shared frames always pair where the deadline allows. With real programs in the lab, six listeners cost 185 B per frame.

On time over a 128 kbit/s uplink, three seeds (pairwise from a slightly earlier build):

| Delay of each access link | Frames | Shared | Pairwise |
|---|---|---|---|
| 15 ms | 80 B | 1.000 | 0.05 to 0.18 |
| 25 ms | 20 to 80 B | 0.987 to 1.000 | 0.68 |
| 25 ms | 80 B | 0.33 to 0.72 | |

In the last row a pair takes 23 ms to send and no longer fits the deadline, and single frames fill 88% of the link before checks.
Setting up all 21 connections over such uplinks takes about 4 s.

## The peak (`peak_crew_channel`, `--scale 0.0125 --seed 7`, one run each, about 25 talking streams)

| | On time | Gap p99, ms | Mean frame, B | P2 violations |
|---|---|---|---|---|
| Shared, with the pairing margin of other calls (3 ms) | 0.974 | 260 | 40 | 445 |
| Shared, with 10 ms more (the default) | 0.983 | 220 | 39 | 60 |
| Pairwise | 0.973 | 200 | 37 | 443 |
| All calls with a margin of 12 ms: shared; pairwise | 0.984; 0.983 | 540; 320 | 40; 37 | 87; 107 |
| The same with 75% of the uplink capacity: shared; pairwise | 0.971; 0.845 | 900; 3,920 | | |

With half the uplink capacity and the 3 ms margin, both collapse (0.68 and 0.59). The targets of `peak_elastic` are missed at
every capacity. I expected fan-out to gain more. At equal capacities most of the gain is the margin: the lost frames were the first of
their pairs. Each listener still takes a whole stream on its downlink and sends its own feedback, and the case has 40% more crew streams
than the reference for the same capacity. Small copies to a standby go in a packet of their own, even on the same local link.

## Choice of the copying relay

It is always some listener's own relay, so its failure shows as that listener's. The hard case is a partition between two servers,
in which unicast works and a shared packet does not. Worst of five partitions, on time in the next 10 s:

| Attempt | Result |
|---|---|
| Recovering listeners rotate the relay for everyone | 0.973: the rotation returns to the cut-off relay |
| And a listener that relapses twice gets unicast for a while (`FanOutMonitor`) | 0.975 |
| Only a failure of listeners on several relays replaces the relay | 0.977: one listener's standby copies count as several |
| Only a failure of most listeners does (chosen) | 0.986; 0.981 on a second seed |

A listener on the cut-off relay still has an impaired span beyond P2's 300 ms. Acting on the first relapse would shorten it, but then two
bursts of loss on the speaker's uplink would multiply its traffic for seconds.
