# The cost of a frame, and of a connection

## Problem

A frame, sent plus received, should cost at most twice the cipher. It cost 3.9 to 8.4 times, and more
with more calls. The cipher here is libsodium's ChaCha20-Poly1305 on one packet with a frame: 1.0 µs
to seal and open on an idle core.

## The benchmark was part of the problem

It ran 2,001 Endpoints in one event loop, so it timed its own network model, and each peer evicted the
dispatcher from the cache. It now records every phone's inputs and replays them to one phone at a time.
The unchanged code then took 3.3 to 3.7 times the cipher with one call, and 4.3 to 5.5 with 2,000.

## What was tried

Instructions are per frame with 20 calls, from
`valgrind --tool=callgrind --toggle-collect='*measure_inputs*'`. They started at 29,800, with 12,200 in the cipher.
After each change, the simulator's summaries for two fixed runs were identical.

| Change | Gain by itself | Kept |
|---|---|---|
| One keystream call, rounded up to four blocks. libsodium takes 205 ns per single block and 304 ns for four, and its AEAD computes three single ones for a frame. | Seal and open on a busy core: about 1,850 to 1,020 ns. Instructions rose by 2,500. | Yes |
| One contiguous input for Poly1305, whose streaming interface copies byte by byte, and an XOR loop that vectorizes | 1,020 to 820 ns; 3,150 instructions | Yes |
| An indexed heap for the connections' timers, in place of a B-tree and hash lookups; an inline lease check; unrolled fields | 1,230 instructions together | Yes |
| One path selection per advance instead of two; a hash table of relay addresses, in place of a scan of all servers per direct packet | 1,190 together; the scan was 2.5% of the simulator with 30 servers | Yes |
| Early exits in idle transfers and forwarding queues | 315 | Yes |
| Prefetching the connection during decryption | About 10% of the simulator's CPU time, whose caches are cold (medians of six runs, which overlap). It costs 420 instructions, and gained nothing for 2,000 calls on an idle machine. | Yes |
| Prefetching the whole device too | Nothing | No |
| Link-time optimization | 2,550 instructions (9%), but every program and test would take that long to link | No |
| `-O2`, on the guess that the hot code overflows the instruction cache | 7% slower | No |
| Huge pages for the simulator | Nothing | No |

Instruction counts misled once: the first change, the largest gain, made them worse.

One flag that skips all services of the device until their next timeout would save about 2,000 more.
It was not built. Connections call into every service, and storage completes on other threads, so each
new call site that forgot the flag would stall a timer silently.

## Why the target is still missed

A frame takes 1.5 to 1.8 packets with its feedback and the checks of silent calls, and 3.2 calls of
`advance`. The cipher takes about 11,600 instructions, and everything else 15,000:

| Part | Instructions |
|---|---|
| Parsing and handling received packets | 3,400 |
| Timers and state of the connection, in each advance | 2,900 |
| Scheduling and encoding what is sent | 2,700 |
| Idle services of the device, in each advance, and retries to the absent pool | 2,600 |
| Path selection and planning of checks | 1,800 |
| The application's calls and events | 1,600 |

The parts are rounded estimates from the call graph. No function outside the cipher has more than 2%.
Reaching the target would take about a third of these instructions.

## The dispatcher

Instructions per frame are 26,500, 26,300 and 26,600 with 20, 200 and 2,000 calls. A profile of one
dispatcher with about 2,200 calls through a tower failure shows no function whose cost follows the
number of connections. Its time per frame still rises by about a quarter from 200 to 2,000 calls. The probable cause
is that the state of 200 talking calls and 1,800 silent ones exceeds the 1 MB second-level cache; the
machine has no hardware counters to confirm it.

## Memory

The heap after an hour of churn varied by 10% with the number of calls that happened to be open, which
hid slow growth. The benchmark now lets the churn drain. That showed vectors that kept the capacity of
their worst moment:

| Freed when empty | Gain |
|---|---|
| The frame queue | 1.4 KB per connection at the peak |
| The logs of challenges and of sent packets | 0.4 KB per connection at the peak, and 4.5 KB per phone after an hour |
