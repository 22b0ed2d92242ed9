# Congestion control for files

## Problem

The first controllers (second half of this file, and file-headroom.md) had 80 constants in 1,019 lines,
and chose their caution from the number of call peers and the time since a link failed. The present
one has 50 in about 600, and only measures. Peak figures are `peak_instant --scale 0.0125` over two or
three seeds, where the gap's p99 varies by 100 ms between equivalent variants.

## Options

Each row is one change, measured on the design of that moment, and not a removal from the final one.

| Change | Effect |
|---|---|
| A threshold that rises with stalls | Verizon trace in the testbed: 0.57 to 0.76, with faster growth |
| Count only steps that differ from the previous one as stalls | A link that fell to 300 kbit/s had kept a queue of 141 ms; now 10 |
| No stall margin while the device talks | On time with stalls 0.951 to 0.985; the file on the Verizon trace 0.12 to 0.02 |
| Yield when another path fails; when a budget restarts | On time after the fault 0.9685 and 0.9646 to 0.9724 |
| Headroom after a queue at an unexpected rate | Steady frame size 62 to 73 B (79 without files); ten senders 0.89 to 0.72 |
| Count headroom that is still free | Smallest share 0.10 to 0.18; frame size 68 to 64 B |
| Undo a delay that jitter explains | Runs on 8 ms of jitter below 0.85: 6 to 1 of 48; frame size 68 to 63 B |
| Report losses in sending order | Voice loss behind a 3 ms queue: 30% to under 1% |
| Slow growth after loss, and timeouts as loss | On time behind a 1 Mbit/s policer: 0.983 to 0.999 |

Wrong guesses:

- A threshold below the jitter matched the peak without files (gap 120 ms, 78 B), because false queues
  held the files down. A lone file on a jittery link then starved.
- A cut of 80%, near-zero growth during headroom, small packets and a test on the mean delay gained nothing.
- A parameter search found only settings that starved on jitter or kept seconds of queue.

## Open

Files still cost the peak's calls. On seeds 11 to 13, the talking gap's p99 is 340 ms in `peak_instant` and 180 in
`peak_elastic`, against 180 and 40 without files, and the steady frame size is 61 B against 79. Voice reacts to
5 ms, which is also the least that a slow file can tell from jitter. Files use 0.42, 0.60 and 0.73 of the AT&T,
Verizon and T-Mobile traces. On 20 ms of jitter, a call of another phone gets up to 136 ms of delay (44 before).

# The first controllers

## Problem

Files must use 85% of two lossy links, and add at most 30 ms to calls that share a queue with them,
also with ten senders. All figures are from `congestion_bench`, in virtual time, worst seed.

## Two controllers

| Case | Delay target: utilization, added voice delay (p99) | Delivery rate |
|---|---|---|
| 20 + 10 Mbit/s, 1% loss | 0.88, 14 ms | 0.90, 69 ms |
| 1 Mbit/s | 0.92, 23 ms | 0.92, 112 ms |
| Ten senders on 5 Mbit/s | 0.90, 21 ms | 0.94, 301 ms |
| Beside CUBIC | 0.26 | 0.02 |
| 600 ms satellite path | 0.82 | 0.80 |

The delivery rate controller limits its queue with a window of rate x (minimum RTT + 20 ms). A sender
that starts later measures its minimum on top of the others' queue, so the queues add up. It also
overshoots in startup. It has no RTT probing phase, which might help both; that was not tried.

The delay target controller is the default. It does not hold a queue at a target as LEDBAT does,
which would have the same latecomer problem. It empties the queue in every cycle.

## Steps, each with its own effect

| Change | Effect |
|---|---|
| First version | 0.71 on two links. The second decrease came one RTT after the first, while the gradient still showed the old growth. |
| Wait 80 ms of sending between decreases | 0.71 to 0.89 |
| One base delay per exact packet size | 1 Mbit/s: 0.64 to 0.91. The base from 576-byte packets made the serialization of 1,500-byte packets look like a queue. |
| Limit the rate to the delivery rate while the queue is long | Rate falls tenfold: voice p99 235 to 11 ms |
| Raise the base if a small delay ignores a decrease | The same case: 0.81 to 0.95. A slower link adds serialization delay. |
| Treat loss as congestion only if a decrease reduces it, and not in startup | 5% loss: 0.68 to 0.84 against a fixed test for excess loss. With a 3 ms queue, voice loses under 1%. |
| Return quickly after a deep decrease, and accelerate sooner on short paths | Two links: 0.87 to 0.89; rate rises tenfold: 0.81 to 0.88 |
| Undo a decrease if the queue is gone before it could act | 20 ms jitter: 0.48 to 0.93, but ten senders' voice 21 to 25 ms; 21 ms again when slow senders need the queue to fall to half the threshold |

Wrong guesses:

- A longer filter (20 ms instead of 12) against scheduling stalls gained nothing (0.85 both ways),
  and raised the startup overshoot from 31 to 49 ms.
- Starting a new packet size's base at "sample minus current queue estimate" passed five seeds, and
  gave 0.47 on a sixth: jitter in the estimate became a permanent false queue.
- Multiplicative growth beside CUBIC took the whole link in one seed and collapsed in others (0.07).
  Reno's growth gives 0.21 to 0.26.
- MPTCP first measured 0.62. The benchmark closed its listener, so the second subflow never joined.
- Ten phones added 41 ms in the lab against 21 ms here. The call reacted to the files' queue by
  pairing frames, which costs 20 ms and only gives the files more capacity. Without it: 23 to 25 ms.

## Fair shares

The smallest of ten staggered senders got 0.36 of the mean in the first minute.

| Change | Smallest share | Voice p99 |
|---|---|---|
| No quick return after a deep decrease | 0.35 | 22 ms |
| Additive growth below 1 Mbit/s (chosen) | 0.75 | 24 ms |
| And a third more growth | 0.78 | 26 ms; 29 ms if all start together |
| And a decrease of 8% instead of 4% | 0.81 | 24 ms, but two links lose 2 points |

## Startup

Phone to phone used 0.83 in the lab. A trace showed the whole loss in the start: with 10 ms of allowed
overshoot, the path with a 100 ms round trip needs 3.5 s to reach 10 Mbit/s.

| Change | Phone to phone | Voice p99, ten senders at once | Twenty senders at 90% voice |
|---|---|---|---|
| None | 0.85 | 25 ms | 37 ms |
| Measure the capacity with 8 ms bursts, and grow faster while far below it | 0.88 | 69 ms | 304 ms |
| The same, up to a quarter of the capacity | 0.86 | 34 ms | 88 ms |
| An overshoot of an eighth of the feedback delay, and twice the initial rate | 0.88 | 23 ms | 96 or 304 ms, by seed |
| A larger overshoot only once the connection sends 1 Mbit/s (chosen) | 0.86; 0.88 in the lab | 26 ms | 39 ms |

The bursts measure the capacity well, but not how many others are starting. At 304 ms, senders that
start late take the others' queue as their base delay and keep it standing, until all compete.

On short paths the startup overshot, because the queue shows 45 ms later than one round trip. A window
from the measured delivery rate took the voice p99 from 68 to 39 ms at 10 Mbit/s, and from 184 to 106 ms
at 1 Mbit/s. Leaving the startup at no more than 1.25 times that rate took the latter to 42 ms.

## Beside the kernel's CUBIC

The testbed's 0.26 was misleading: in the lab the transfer got 0.009. There were two causes.

- CUBIC's queue makes the round trip longer than 300 ms, which suspends the lease on every flight. The
  sender then declared its packets lost and moved to a relay, so it never had a sample. It now awaits
  them. A longer limit for the lease would weaken P1 and was not built.
- A sender that starts second takes the bottom of CUBIC's sawtooth as its base, so "4 s of unbroken
  queue" never happened. It now competes once it is starved, and grows exponentially until a loss.

Together they give 0.15; MPTCP with BBR gets 0.40. In the testbed, which has no leases, the second
gives 0.08 to a sender that starts second, and 0.34 to one that starts first.

## Open

Ten competing senders can keep each other's queue for up to 30 s after the TCP flow has ended. A
transfer on one path with a 100 ms round trip uses 0.26 of it in its first 4 s.
