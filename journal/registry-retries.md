# Retries of lookups

## Problem

Under random faults, 3 of 14,039 lookups took 2 s although a link and two servers worked. The first
guess was a recovering server that held the request. A trace of every datagram showed two other
causes, both in the client.

1. All requests shared one budget of six fast retries, which refilled at one per 5 s. A request that
   had failed for seconds took each new token, so a new lookup had none. With one dead link and one
   dead server, four of six pairs fail, and each failure then cost an exponential backoff.
2. The late reply of a paused server entered the RTT estimate, and the next timeout was 850 ms.

## Steps

| Change | Lookups over 1 s under random faults | Slowest |
|---|---|---|
| None | 3 of 14,039 | 2.1 s |
| A budget for lookups, no tokens for a request that has backed off, and a timeout from at most the minimum RTT plus 200 ms | 1 of 25,395 | 1.18 s |
| 18 fast datagrams for a lookup instead of 6 | 1 of 18,239 | 1.38 s |
| Each retry of a lookup goes to all six pairs | see docs/promises.md | |

The rows come from different seeds and fault rates. The last change did not move `call_setup_ms` or
`check_link_share` at the simulated peak (three seeds, scale 0.05). Updates keep two datagrams per
retry, because 30,000 of them retry together.
