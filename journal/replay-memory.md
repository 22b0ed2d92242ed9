# Replay memory across a restart (limits-19)

After a restart, the first replay of a beacon or a proof request was answered and not counted.

| Option | Result |
|---|---|
| A timestamp or a counter in each datagram | Needs synchronized clocks, or durable state for each neighbor |
| A proof request echoes the sequence of the last bind request | Stateless, but does nothing for multicast beacons |
| Store each value at once, as for initiations | Up to 30 beacons per second would each write 8 kB to flash |
| Store at once within a budget of 16 writes and one per minute | Chosen: a quiet link loses nothing at a kill |

**Limit.** A device cannot recognize the replay of a datagram that it never heard, or that it heard in the last minute on a busy link.
Such a replay causes one rate-limited answer and no session.
