# Links as they are in the field

## Problem

The product was tuned on links with one constant rate, one FIFO and uniform jitter. On recorded LTE
traces a file got 0.33 to 0.69 of TCP BBR, and a call failed when its near server came third in hash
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

## The starting point

Lab, commit 894d7ba, `bench.lab.trace_bench` with one run of 110 s for each case, on a busy machine.
The traces are Mahimahi's and LeoCC's. The simulator ran commit e81c2d0, which has the same voice protocol.

| Links | On time | Simulated | Best possible | libwebrtc, default / tuned | Longest gap / best possible (ms) | File utilization / TCP BBR |
|---|---|---|---|---|---|---|
| AT&T | 0.810 | 0.815 | 0.888 | 0.844 / 0.873 | 6,120 / 3,980 | 0.28 / 0.86 |
| Starlink | 0.998 | 0.998 | 0.999 | 0.999 / 0.999 | 120 / 100 | 0.85 / 0.95 |
| T-Mobile | 0.969 | 0.968 | 0.982 | 0.979 / 0.980 | 960 / 840 | 0.63 / 0.91 |
| Verizon | 0.962 | 0.960 | 0.978 | 0.965 / 0.977 | 3,120 / 1,620 | 0.59 / 0.91 |
| AT&T and Starlink | 0.999 | 0.998 | 1.000 | 0.845 / 0.924 | 40 / 20 | |
| AT&T and T-Mobile | 0.977 | 0.982 | 0.993 | 0.846 / 0.913 | 840 / 640 | |
| AT&T and Verizon | 0.993 | 0.991 | 1.000 | 0.846 / 0.924 | 100 / 0 | |
| Starlink and T-Mobile | 0.999 | 1.000 | 1.000 | 0.999 / 0.998 | 20 / 0 | |
| Starlink and Verizon | 1.000 | 0.999 | 1.000 | 0.999 / 0.999 | 40 / 0 | |
| T-Mobile and Verizon | 0.996 | 0.995 | 1.000 | 0.979 / 0.988 | 120 / 0 | |

On one link, libwebrtc delivers more frames on time, and also delivers the late ones. With AT&T and T-Mobile, both
links pause together, so no transport can keep the gap under 640 ms.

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
