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
| 400 new calls per second | 4,900 | 6,275 | 5,650 | 375 | 4,475 | 375 | 0.57 | 0.50 |
| 100 calls, both ends talking | 9,825 | 5,175 | 5,175 | 10,000 | 10,225 | 0 | 0.24 | 0.24 |
| 2,200 silent calls | 1,050 | 1,250 | 1,150 | 0 | 1,450 | 0 | 0.064 | 0.037 |
| 10 calls, both ends talking | 1,025 | 525 | 525 | 1,000 | 1,025 | 0 | 0.074 | 0.028 |

Four rows do not determine six costs. They were chosen to fit the two loaded rows, because only a loaded core changes a result; the lightly loaded
rows cost two to three times the model. The cost of an advance, 2 µs, is the simulator's own time per advance in the livelock's scenario, 1 to 2 µs.
The first guess for a handshake, half of the 0.75 ms of both sides' Noise operations, explained under half of the first row; 1 ms includes the rest of a call's setup.

## Result, with the pacer of 0.3.0

| Fault | Real sockets | Simulated without CPU time | With it |
|---|---|---|---|
| 5 s outage, 1,000 calls | No call closes | | No call closes |
| 5 s outage, 2,200 calls | 202 to 2,195 calls close in five runs; 187,000 to 1,064,000 socket drops | No violation | 1,745 call ends close; 255,000 drops |
| 5 s outage, 10,000 calls | Not run | | 2,630 call ends close; 1,090,000 drops |
| New address, 10,000 calls | One link: 9,690 calls close, in one run; none of 5,000 | | **Not reproduced:** audio after at most 152 ms, and 0.48 cores in the worst second of the one-link runs |

The move did not collapse with one link or two, without NATs, or 8 s after the last call opened. The cause of the difference is not known, so the
target for a move still needs a run on real sockets.

Without `[phone_cpu]`, the summaries of four scenarios are the same as before, apart from the heap's size, and so are the violations of 101 fuzz seeds.

## Limits

Work that is neither a datagram nor an advance is free: a loop over all connections inside one advance, cryptography per byte, and file hashing.
A new core that adds such a loop needs a count for it.
