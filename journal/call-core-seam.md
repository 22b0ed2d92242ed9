# The seam of the call core

## Problem

The call core is to be replaced, and the old and the new one must run in the same simulations until the switch. `Connection`, `Device`
and `EndpointCore` reached through `Channel::get_paths()` into the selector, the table and the announcer in 23 places. `Device` restarted
budgets itself, the gateway read them, and the handshake's header included every header of the core.

## Options

| Option | Verdict |
|---|---|
| Abstract classes and a factory | Rejected without a run. No program needs two cores at once, and every packet would pay for the choice. |
| One header of the same name in each core, selected by the include path | Rejected. Nothing would state the contract once, and the private members would stay visible. |
| Two classes with a hidden implementation, which the linked library defines | Chosen. `Connection` holds the handle by value, so a packet follows no more pointers than before. |

## What the headers leave room for

- **State per link.** `LocalLink` has only the configuration, the candidates and the last reception. Inputs name a link by its id.
- **One egress per link.** The directory client, handshakes and resets send through `LocalLinks::get_sink`, and tunnels and forwarded traffic through
  `send_gateway_datagram`. A core may hold packets until `flush_packets`, and wakes a connection with `Channel::Owner::request_advance`.
- **The group sender** is inside `LocalLinks`; groups reach it only through `MemberCall`.

Three things stay outside, and a new core must deal with them. `DatagramDispatcher` opens packets, so a shorter header or tag changes it too.
`DirectoryClient::forward_packet` adds the relay's header and then calls `get_sink`, so relayed media enters the egress by its traffic class.
`CallRate` and `GroupSession` express a budget as a share (`link/link_allocator.h`).

## Result

The output of `roamlink-sim` was identical before and after for 300 fuzz seeds from each of 1, 1,000,000, 2,000,000, 3,000,000 and 4,000,000
(counts of datagrams included), and for seven peak cases at scale 0.0125 and `file_beside_call`. Only the wall time and the heap differed: 58 bytes
more per connection end at the peak, of 18,500.

## Conditions for the next core

- **Stray media on a collapsed link.** Release 0.3.0 sent 3 stray packets in `peak_overload_fixed`. Forty runs at scale 0.0125 (seeds 1 to 24 and 31 to 46,
  on successive commits after the seam) had none, so the cause is not established and nothing was changed for it. Two causes are possible. Media that waits in a full
  queue makes a span longer than its sender's 300 ms ([known-2](bug-known-2-queued-ciphertext.md)), which only a short queue avoids. Or it was one of
  [paths-1](bug-paths-1-one-way-proof.md) and [core5-9](bug-core5-9-stray-file-probes.md). The new core must pass that case at full scale.
- **The 300 ms count per destination,** over all paths and relays that may lead to one public address. Answers at a host address prove nothing about it.
- **No work for all connections at once.** A change of the candidates still updates and advances every connection in one step
  ([dispatcher-load.md](dispatcher-load.md)).
