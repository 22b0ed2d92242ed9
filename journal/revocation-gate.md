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

## Limit

No timeout separates a late pool from an absent one, and files must flow without a pool. A pool that is more than 3 s late
therefore still loses the race. So does one whose conflicting map has no higher epoch.
