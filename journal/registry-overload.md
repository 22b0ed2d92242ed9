# The registry under overload

## Problem

At five times its capacity the pool should keep 90% of its peak goodput, and drain while the phones
keep retrying. In every run below, three servers share one core and the load lasts 6 s.

## Naive clients

`InjectedDefects::uses_naive_registry_client` with `roamlink-server --no-shedding`: a handshake before every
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

In the second design the shedder also computed the share of requests that is worth reading, and a socket filter dropped
the rest at random in the kernel. Urgent requests were exempt. In the same change, an update that
replaces a pending one keeps its backoff; the two were not measured apart. 100,000 phones, 250,000
updates per second offered, an idle machine, alternating runs:

| Variant | Goodput per second, after the first second |
|---|---|
| Drop after reading | 9,800, 2,200, 7,600 |
| Socket filter, and backoff kept | 22,400, 21,500, 18,100 |
| The same, at 50,000 offered | 23,400, 26,900, 20,600 |

## The socket filter closed too far

On a busy machine the servers used only 0.61 to 0.64 of their core under the filter, and still read
and dropped four requests for each one that they served. The filter's share changed ten times per
second, while the phones' retries changed the arrival rate faster.

A short socket queue needs no estimate of the arrival rate. The kernel drops at its tail, so the
thread reads only what it will serve, and is never idle. The shedder now sets the receive buffer to
10 ms of requests. A tail drop cannot spare urgent requests, so they have a second socket, chosen by
a steering program. In the same change, an acknowledged update earns a quarter of a fast retry
instead of one; the two were not measured apart. One 8-core virtual machine on a busy host, 100,000
phones, one run each:

| Offered per second | Socket filter | Short queue |
|---|---|---|
| 30,000 | 17,300 | 22,200 |
| 200,000 | 14,600 | 16,200 |

With a short queue, a server sends retry-after only for the requests that are late all the same.

## What is still lost

On an idle 32-core machine with 300,000 phones, the pool serves 39,600 of 40,000 per second, and
30,900 to 34,600 at five times that. The target of 90% is missed in two runs of three.

- A phone replaces its update 0.66 times per second at that load, and an acknowledgement of a
  replaced update does not count. With a round trip of 100 ms that is 6% (computed). The benchmark
  had 100,000 phones at first, where it was over 20% and hid every other cause.
- Just above the capacity, a fast retry goes to two servers and both serve it: at 25,000 offered on
  a busy machine, servers acknowledged 37,100 requests for a goodput of 24,000. In one idle run,
  40,000 offered tipped into that state and gave 34,700, the same as five times the load.

One retry datagram instead of two would halve the second loss. It was not tried: with one of three
servers dead and 1% loss each way, over 1% of the phones would need a third attempt, and the p99 of
the storm would pass 300 ms (computed).

A wrong measurement: a generator with 7 cores fell 0.8 to 7 s behind at 150,000 per second, and its
goodput then described the generator. Check `generator_lag_ms` first.
