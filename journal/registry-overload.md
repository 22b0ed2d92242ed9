# The registry under overload

## Problem

At five times its capacity the pool should keep 90% of its peak goodput, and drain while the phones
keep retrying. In every run below, three servers share one core and the load lasts 6 s.

## Naive clients

`Tuning::uses_naive_registry_client` with `roamlink-server --no-shedding`: a handshake before every
update, and a retry every 100 ms. 10,000 phones, on a busy machine:

| Offered per second | Goodput | Afterwards |
|---|---|---|
| 1,000 | 1,011 | drained |
| 20,000 | 0 | 120,406 changes were still unacknowledged 20 s after the load had ended |

Every handshake that is served has already been given up, and the retries alone keep the queue full.

## Shedding in the server was not enough

The first design read every datagram, and dropped the late ones before any cryptography. The guess
was that a drop is nearly free. Receiving is 10% of the cost of an update, so at ten times the
capacity it takes all of the core. Clients make that worse: most dropped requests get no
retry-after, because sending one costs more than receiving the request, so each phone first spends
its six fast retries.

Now the shedder also computes the share of requests that is worth reading, and a socket filter drops
the rest at random in the kernel. Urgent requests are exempt. In the same change, an update that
replaces a pending one keeps its backoff; the two were not measured apart. 100,000 phones, 250,000
updates per second offered, an idle machine, alternating runs:

| Variant | Goodput per second, after the first second |
|---|---|
| Drop after reading | 9,800, 2,200, 7,600 |
| Socket filter, and backoff kept | 22,400, 21,500, 18,100 |
| The same, at 50,000 offered | 23,400, 26,900, 20,600 |

## What is still lost

The best single second was 36,000, so the target is missed. The causes were not profiled apart.
The candidates:

- Each phone replaces its update 2.5 times per second here, and an acknowledgement of a replaced one
  does not count.
- A fast retry goes to two servers, and both may serve it.
- Servers that share a core wait for it, which looks like a queue and closes the filter too far.

One retry datagram instead of two would halve the second loss. It was not tried: with one of three
servers dead and 1% loss each way, over 1% of the phones would need a third attempt, and the p99 of
the storm would pass 300 ms (computed).
