# Links as they are in the field

## Problem

The product was tuned on links with one constant rate, one FIFO and uniform jitter. On recorded LTE
traces a file got 0.12 to 0.68 of TCP BBR, and a call failed when its near server came third in hash
order. The simulator could show neither.

## Options

| Question | Option | Result |
|---|---|---|
| Fair queues | Predict each departure on arrival, as the FIFO does | Not built. Later arrivals change a fair queue's order, so the prediction is too early by the load of the other phones. |
| | Hold datagrams, and release one each time that the link is idle | Chosen. It adds one timer, and the FIFO's code serves both. |
| A fair queue's tags | Assign on arrival | Not built. A datagram that expires would use up its phone's share. |
| | Assign at the head of each queue | Chosen. |
| Heavy-tailed jitter | One draw for each datagram | Not built. A link keeps the order, so a file would see the maximum of thousands of draws. |
| | One hold for each 10 ms, from the seed | Chosen. It is the same for every version of the product, and the checkers can compute it. |
| A trace's queue limit | In time, as for constant rates | Not built. It would drop packets because of a pause that has not happened yet. |
| | In bytes | Chosen. |
| Traces in the lab | Change the link's delay every 2 ms from Python | The first experiments. It models no queue. |
| | The emulator runs the simulator's `TraceQueue` | Chosen. |

A call over AT&T's trace alone was 81.5% on time in the simulator, and 81.6% in those experiments.

## Ground truth

The first 1,000 fuzz seeds with these links had 197 failures, and 186 after two corrections. The
checkers left out the transmission time of a frame, 19 ms for 400 bytes at 0.2 Mbit/s, and the capacity of a
gateway's uplink. A test then showed a third: a sender that withheld frames from a link whose trace
made them late was blamed for them.

Failing seeds of those 1,000 with one condition each, before these corrections:

| None | Tail jitter | Policers | Partitions with phones | Slow uplinks | Distant servers | Registry schedules | Shared links |
|---|---|---|---|---|---|---|---|
| 32 | 31 | 36 | 38 | 39 | 51 | 61 | 150 |

All columns include the delivery traces. The registry schedules fail checks of audio, not of P4.

## Registry defects

Independent faults found a vote before fsync in 1 of 20,000 seeds, and a skipped recovery in none.
With the schedules of `sim/fuzz/registry_schedules.h`, seeds 3,000,000 to 3,000,999 find them 99 and
44 times, and report no lost update without them. The defects are the switches
`pool.votes_before_fsync` and `pool.skips_recovery`, which no server option reaches.
