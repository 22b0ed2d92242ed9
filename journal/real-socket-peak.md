# The peak on real sockets

## Problem

The first full run on 40 machines gave a gap p99 of 1,200 to 1,330 ms, a call setup of 10 s and five
`stray_media` violations, while the simulator gave 100 to 160 ms on a later commit. Nothing in the output
said whether the product or the generator was at fault. The generator was also easier than the scenario:

- Datagrams between phones never left the process.
- Each shard was a world of its own at 1/40 of the scale, with five dispatchers and 750 calls to them. The
  real scenario's busiest dispatcher has 2,200. Percentiles of 40 summaries could not be merged.

## Was it the generator?

The same generator on the later commit, 1,000 phones on one 8-core machine, seed 1:

| | Gap p99 / max | Setup p99 | On time |
|---|---|---|---|
| Real sockets | 100 / 140 | 563 | 0.9819 |
| Simulator | 80 / 80 | 541 | 0.9829 |

Each shard of the first run had this size, so its tail was the product's, at that commit.

## One world across shards

| Question | Options | Choice |
|---|---|---|
| How does the receiver's checker learn a relayed packet's sender and send time? | A table in the process (the old way) needs both ends in one shard. A note sent beside the packet doubles the datagrams and races with it. | A label after the packet, inside the relay request, whose tag the generator computes again. It costs 100 bytes of MTU. |
| When does a datagram cross the real network? | At the end of its modelled hop: real delay adds to the modelled one, 1.4 ms each way between our machines. At the start, held by the receiver: it is hidden. | At the start. `direct_lag_ms` has a p99 of 0 in healthy runs, and clock error drops out of direct paths. A server cannot hold a packet, so relayed paths still get the real delay beyond 2 ms. |
| How do shards meet? | A list of addresses on the command line; a record in the pool's registry. | The record, so `--shard` and `--fleet-dir` suffice. First mistake: a device's first record after a start is empty, and 1 or 2 of 45 shards read it and quit. Six shards on loopback never did. |
| What is merged? | Summaries; raw records. | Records, since a stream's two ends are in different shards. For the full peak, collecting and analyzing them takes 31 s. |

## Making the generator fast enough

1,000 phones and 30 servers on one 8-core machine, about 80,000 datagrams/s:

| Design | Lag p99 / max, ms | Gap p99, ms |
|---|---|---|
| A region's thread also runs its sockets, woken by epoll; 0.25 ms timer | 260 / 380 | 3,640 |
| The same, but threads poll every 0.5 ms and are never woken by a datagram | 6.2 / 46 | 500 |
| Sockets spread over all threads; a region's thread runs only the model | 3.6 / 11 | 80 |

A region of 500 phones sends about 40,000 datagrams/s, and waking the receiving thread was about
40% of the cost of `sendto` on these virtual machines. The second design looked healthy by its p99 lag and still had nine
violations, from one stall of 46 ms. That is why the summary counts `long_gaps_during_lag`: a
percentile of the lag does not clear the generator.

Overload is a cliff. With 1,500 phones on the same machine the lag's p99 is 140 ms and all 674 long gaps
coincide with it, because late feedback makes phones check and resend, which adds load.

## The first full run of one world

45 generator machines and 15 server machines with two servers each: gap p99 880 ms, 0.90 on time.

- `relay_transit_ms` was 10.6 at the median and 84 at p99, against 4 and 12 at a tenth of the scale. The machines'
  network is a tunnel in user space, and each server machine passed 36,000 to 58,000 packets/s each way. The
  servers themselves used 0.3 to 0.4 cores. Later runs give each server its own machine.
- One generator machine lost 48% of its CPU time to its host. Ten of the eleven examples of violations
  coincided with a lag of 44 to 107 ms, but only 232 of the 566 long gaps coincided with any.

## The P1 violation was real

That run had two `stray_media` violations: file data went to a reassigned address for 316 and 538 ms. The
earlier fix had kept the 300 ms limit for voice only. For files, the limit grew whenever the estimated base RTT
exceeded 220 ms, and a relay binding is challenged only once, so one answer through a queue decided it. A
print in the simulator showed 26 such grants among 1,000 phones, up to 413 ms, where no path's base RTT exceeds 175 ms.
The simulator rarely combines one with a transfer and a reassigned address; the slower relays did.

Bytes acknowledged by three transfers that start with a new connection over a 600 ms RTT:

| Rule for files | After 10 s | After 35 s |
|---|---|---|
| One slow answer (unsafe) | 6.9 MB | 94.0 MB |
| Three slow answers over 1.5 s, from the usual challenges | 0.1 MB | 69.1 MB |
| Three over 1 s, and each slow answer starts the next challenge | 3.3 MB | 89.3 MB |

The last rule is in `Lease`. It delays the first file on a satellite path by about 1.3 s.

## The second P1 violation needed a paused server

With one server paused for 5 s at the full peak, voice reached an address 6.3 s after it had changed owner. The
resumed relay read proofs that had waited in its socket, and counted their 4.7 s from then. No simulated run had shown
it; ten paused servers among 1,000 simulated phones do not either.

| Option | Verdict |
|---|---|
| Count from the cookie's time of issue | A cookie is 4 s old when it is used, so no lease would be left. |
| Kernel receive timestamps | XDP frames have none, and a paused virtual machine stamps them after it resumes. |
| The last time at which the sockets were empty (`ArrivalBound`) | Chosen. An idle worker polls every 100 ms, so a lease is at most that much shorter. Under a flood the sockets are never empty, so the bound also advances with the count of datagrams read. |

The same run went from two violations to none. That is one run of a rare event, so the unit tests carry the proof.

## One server per machine

| Server machines | `relay_transit_ms` p50 / p99 | Lag p99 | Gap p99 | On time |
|---|---|---|---|---|
| 15 | 10.6 / 84 | 19 | 880 | 0.900 |
| 30, without the machines that lost the most CPU time, on a later commit | 8.6 / 30 | 13 | 280 | 0.930 |

A wrong guess: that halving each machine's packets would bring the transit back to the 4 / 12 ms of the small run. It did
not, although each machine then passed about as many packets as in that run, so the limit is probably in the shared hosts.

Two of the first three runs in this series lost their summary: the HTTP library listens with a backlog of 5, and one
of 45 simultaneous connections failed. With the backlog raised, six of six runs completed.

## Control streams, and the simulator at the same delays

`peak_half_capacity`, 501 phones, seed 1, four threads on a machine with a load of 77 on 32 cores. The control
streams had a delay of 6.9 ms at the median and 55 at p99, no loss, and 0.82 of their frames on time.

| | On time | Talking gap p99, ms | Frame size, steady | Talking streams |
|---|---|---|---|---|
| Real sockets | 0.654 | 4,580 | 43 | 18 |
| Simulator at the same delays | 0.629 | 5,060 | 36 | 32 |
| Simulator | 0.760 | 4,400 | 48 | 18 |

The replay is pessimistic. It delays both links of a path, for the whole run, and as a delay of the network, which
`InputClock` cannot discount. The traces also change which streams count as hit.

Slowing every clock was not built: the real servers' leases and cookies would have to slow down too.
