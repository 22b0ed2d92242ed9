# Charging a phone's CPU in the simulator

## Problem

On real sockets, a dispatcher of release 0.3.0 with 2,200 calls on two links livelocked after a 5 s outage: every connection that waited for
the control pacer woke for each token. The same scenario passed in the simulator, whose phones took no time. Its only symptom was the
simulator's own CPU time: 2.4, 6.2 and 23.7 s for 550, 1,100 and 2,200 calls.

## Options

| Option | Verdict |
|---|---|
| Charge the measured time of each call into the Endpoint | Sees everything, but a seed no longer replays. Not built. |
| Count instructions or basic blocks | Hardware counters are not exact, and instrumented blocks need a second build and change with the compiler. Not built. |
| Charge only datagrams, frames and handshakes | Visible from outside, but blind to this defect, whose advances send nothing: 6.3 million advances in a run with 259,000 datagrams from all phones. |
| The same, and one counter of connection advances | Chosen. `ConnectionTable` increments it, so it does not depend on what a connection does inside. |

The counter is thread-local and not a method of `EndpointCore`, so that the public API does not grow for the simulator. Handshakes are counted as the
private keys drawn from the phone's random source, since handshake datagrams are repeated on several paths without new key operations.

A busy core must not hide its losses. The workload skips frames whose capture time has passed, so applications keep their schedule and only the
Endpoint waits. Neither a wait in a socket nor a full socket counts as the network's delay or drop, which would excuse the loss in the checkers.

## Calibration

A real dispatcher of release 0.3.0 on one core of a busy AMD EPYC virtual machine, with two links, three real servers and peers 25 ms away; one run per row.
The counts are the simulator's for the same workload, per second. The real figures include 0.01 to 0.02 cores of the idle test program.

| Workload | Wake-ups | Received | Sent | Application calls | Advances | Handshakes | Real cores | Model |
|---|---|---|---|---|---|---|---|---|
| 400 new calls per second | 4,900 | 6,275 | 5,650 | 375 | 4,475 | 375 | 0.57 | 0.51 |
| 100 calls, both ends talking | 9,825 | 5,175 | 5,175 | 10,000 | 10,225 | 0 | 0.24 | 0.26 |
| 2,200 silent calls | 1,050 | 1,250 | 1,150 | 0 | 1,450 | 0 | 0.064 | 0.040 |
| 10 calls, both ends talking | 1,025 | 525 | 525 | 1,000 | 1,025 | 0 | 0.074 | 0.030 |

Four rows do not determine six costs. They were chosen to fit the two loaded rows, because only a loaded core changes a result; the lightly loaded
rows cost up to 2.5 times the model. They hardly depend on the cost of an advance, so that was fitted to the faults below.
The first guess for a handshake, half of the 0.75 ms of both sides' Noise operations, explained under half of the first row; 1 ms includes the rest of a call's setup.

## Result, with the pacer of 0.3.0

The first guess for an advance was 2 µs, the simulator's own time for one. It reproduced the outage, but not the move, with or without NATs.
4 µs reproduces both. It is pessimistic in one case that was marginal on real sockets, which is the safer error. One seed per cell:

| Fault, calls, links | Real sockets | 2 µs | 4 µs, chosen |
|---|---|---|---|
| 5 s outage, 1,000, 2 | Recovers | Recovers | Recovers |
| 5 s outage, 2,200, 1 | Recovers, at 0.95 cores for 6 s | Not run | 1,563 call ends close |
| 5 s outage, 2,200, 2 | 202 to 2,195 calls close in five runs; 187,000 to 1,064,000 socket drops | 1,745 call ends close; 255,000 drops | 2,117 call ends close; 328,000 drops |
| 5 s outage, 10,000, 2 | Not run | 2,630 call ends close | 2,169 call ends close |
| New address, 5,000, 1 | Gap of 116 ms | Not run | Audio after at most 134 ms |
| New address, 10,000, 1 | Not recovered after 66 s | Audio after at most 152 ms | Not recovered when the run ends, after 14 s |
| New addresses, 10,000, 2 | Not run | Audio after at most 132 ms | Talkspurts of 18 s get no audio; 1,036,000 drops |

Without CPU time, the outage with 2,200 calls on two links violates nothing.
The summaries of four scenarios without `[phone_cpu]` are the same as before, apart from the heap's size, and so are the violations of 101 fuzz seeds.

## Limits

Work that is neither a datagram nor an advance is free: a loop over all connections inside one advance, cryptography per byte, and file hashing.
A new core that adds such a loop needs a count for it.
