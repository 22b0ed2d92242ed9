# A parallel simulator whose result does not depend on its threads

## Problem

The peak has 40,000 phones and about 290 million events. One thread needs about an hour. Results must
also repeat exactly from a seed, because every bug is examined by running it again with a trace.

## Decisions

**The whole ground truth is drawn before the run.** Links, addresses, faults and talkspurts are
piecewise-constant functions of time. Any thread can ask whether a link will pass a datagram when it
arrives, and the metrics can ask which paths were feasible, with no shared mutable state. Loss bursts
are a hash of the link and the time, so two versions of the product meet the same bursts.

**Conservative windows over fixed partitions.** Ties are broken by the scheduling partition and its
own count of events. A test compares the summaries of 1 and 3 threads.

## What was tried

All times are from one 32-core machine whose load average was between 35 and 80, so they compare
only within a row.

| Option | Result |
|---|---|
| One partition per region of 500 phones, 2 ms windows, `std::barrier` | Correct, but `--scale 0.025` has two regions and used two cores: 35 to 50 CPU-s per region. |
| Huge pages, jemalloc, both | 8.3, 8.7 and 8.0 s against 7.0 s for glibc's allocator. Not taken. The guess was TLB misses. The profile is flat, with no function above 4%: each event touches another phone, and waits for memory. |
| A region's network one lookahead behind groups of about 60 phones, 1.5 ms windows, threads that keep their partitions and then take over others | Any size spreads over the cores. Kept. At a load of 77 it gained nothing: 22.6 s on 8 threads against 21.3 s on one, because one descheduled thread holds up each of 15,000 windows. |
| Polling for 5 ms instead of 0.3 ms before sleeping | 23.4 s, at more than twice the CPU time. Not taken. |
| Independent seeds side by side with pooled samples (`--runs`) | 8 worlds of 160 phones in 15 s at a load of 80. Kept for tuning on a busy machine. Smaller shared links fluctuate more, so it is somewhat harder than the full scenario. |

The wrong guess was that the unit of parallelism limited small runs. On a busy machine the barrier
did.
