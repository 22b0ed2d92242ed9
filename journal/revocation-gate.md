# Files wait for the pool map

## Problem

A phone was offline while another was revoked. At its start it lost the first 300 ms to the pool, and the revoked phone on the
same link answered at once. A queued file arrived in 3 of 3 runs. The same race follows a new `send` on an idle connection, an
outage, a pause of the process, and a connection that the revoked phone opens.

## Options

None of the rejected ones was built.

| Option | Result |
|---|---|
| Hold stored transfers at the start | Covers one of the five cases. |
| Hold every handshake | Calls would wait, and on a mesh without a pool for the whole timeout. |
| One flag per device, with a timeout | An outage of the link lets the timeout pass, and the race is back when the link returns. |
| Send only while the last report is recent | Running transfers on a mesh would stall whenever the pool goes away. |
| A gate per connection, whose timeout runs only while the peer answers | Chosen: `RevocationGate`, between the transfers and the channel. |

The evidence is the epoch in each proven bind response, dated by its request. A new connection's route updates ask for it
anyway. One relay may have missed a map, so a majority of the homes must answer. The gate also holds offers, because they carry
the name and complete an empty file. It keeps them in order with aborts, and sends them when it opens, so no retransmission timer adds to the wait.

After a timeout, the gate stays open across pauses of up to 30 s. Otherwise every message on a mesh without a pool would wait 3 s,
to protect a peer that has just been sent files.

## Results

In `RevocationGateTest`, the revoked phone gets nothing with a pool that is up to 2 s late. With a reachable pool, a
second file on an idle connection completes within 300 ms. Without a pool, the first file waits 3 s and a call beside it does not.

## A slow pool

With a fixed 3 s, a pool that was unreachable for the first 2 s lost the race at an RTT of 0.7, 1.2, 1.8 and 2.6 s, although the
phone had measured that RTT. The timeout now grows by three RTTs of the slowest link, in steps of 500 ms, so an RTT below 167 ms changes nothing.
`SlowPoolTest` leaks nothing at 0.3 to 2.4 s. Waiting 30 s whenever any relay answers was rejected: a phone that reaches one
home of three would pay that for every burst of files, and that one relay already reports a newer map if it has one.

Short contacts were suspected of restarting the timeout forever. They do not: contacts of 0.5 s, 4 s apart, deliver a file without a pool.

## Limit

No timeout separates a late pool from an absent one, and files must flow without a pool. A pool that is later than the timeout
therefore still loses the race, as does one at an RTT of 2.6 s that a starting phone has not yet measured. So does one whose conflicting map has no higher epoch.

## Requests that displace each other

`SlowPoolTest` leaked a file at an RTT of 2.4 s in 9 of 40 phases of the timers, and at 2.6 and 2.9 s in all. It was no race. A binding remembered its last 8 requests, and the gate's refreshes and the retries sent more
within one round trip. No answer matched, so the RTT stayed unknown and the gate timed out after 3 s. With 32 requests, no phase leaks at 1.2 to 2.9 s on either core. The limit above thus begins at 3 s.
