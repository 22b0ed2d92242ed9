# Requests that waited through a pause

## Problem

A relay that resumed after 5 s answered every request in its socket, eleven at once for one link, because an answer's age counted from when it
was built. With 10 of 30 servers paused in `peak_elastic`, the answers filled the shared links. A crash of the same servers cost nothing.

## Decision

Nobody answers a request that has waited for over 300 ms, which was already the relay's limit for control packets.

| Place | How it knows the wait | What it does |
|---|---|---|
| Relay, on UDP and XDP | `ArrivalBound` | Applies a proof, since that may show a move, and lets the answer expire. Asks for no proof on behalf of an expired packet. |
| Registry | The kernel's timestamp of each datagram. It used to read one per full batch, so a small backlog seemed new. | Drops it, without a retry-after |
| TCP gateway | The time since its last tick | Drops everything but pings that it reads in the first 20 ms after the pause |
| Phone | The kernel's timestamp; on TCP, the start of the stall that has just ended | Sends no reply, handshake response or reset. It still applies the packet, because answers and frames with a long deadline are among them. |

Dropping every old datagram at a phone was rejected without a run: it would undo [process-stalls.md](process-stalls.md).

## Result

`peak_elastic` at scale 0.0125 without the tower failure, seeds 1 to 3, one zone paused for 5 s. The parts were not measured separately.

| | Gap p99; maximum, ms | On time | Violations of P2 |
|---|---|---|---|
| Before | 1,240; 1,440 | 0.907 | 1,378 |
| After | 40; 120 | 0.992 | 94, as many as with no fault |

A paused listener sent 23 packets in answer to a backlog of 3 s, and now none.

A wrong guess: in seeds 3,000,000 to 3,003,999, eight more failed `call_stuck` and none fewer, so the rule seemed to delay the return to a relay.
On 1,613 other seeds with a pause, the counts were 41 before and 39 after, and 243 and 248 failed at all. Four of those newly failed `transfer_stuck`;
the three that were examined had links that control traffic had collapsed.

## Limits

- A phone still proves its bindings when an old proof request asks for it, once per relay for the whole backlog. Beacons, transfer packets and
  what a crew gateway forwards are not checked for their age.
- On TCP, a phone notices a pause only if a timer fell due in it. An idle one answers a backlog of initiations, with one response per link.
