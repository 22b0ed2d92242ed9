# Keeping the fallback links out of overload

This is the policy of commit 894d7ba. [link-budget.md](link-budget.md) replaced it.

## The problem

The baseline worked for one crew and collapsed at the peak: gap p99 6,700 ms, on-time 0.59. The per-link load table
(`roamlink-sim run --link-loads`) showed why. One copy of voice fills 60% of a fallback link; headers, feedback and
steady checks bring that to about 80%, and the number of talkers on a link of 150 to 300 phones varies by a tenth.
Whenever the load touched 100%, the queue made every path look dead, and the reaction to that added another 60%.

My first guess was that checks alone were the cause. Budgeting them helped little. The cause was the feedback loop.

## What each change gained

All figures are simulated, `peak_tower_failure` without transfers unless stated. The rows are cumulative. Small runs are
noisy, and hid the tail: a region collapses or does not, so p99 is meaningless below about 7,000 hit streams.

| Change | Scale x seeds | Gap p99 | On time |
|---|---|---|---|
| Baseline | 0.0125 x 1 | 5,840 | 0.739 |
| Budget for silent connections' searches; unchanged links omitted from announcements; copies only over other radios | 0.0125 x 1 | 3,940 | 0.786 |
| A reply never answers a reply with a new challenge (two recovering ends had played ping-pong) | 0.0125 x 1 | 2,320 | 0.839 |
| Timeouts follow the newest sample; no rescue over the same radios; exploration waits after a link loss | 0.0125 x 1 | 140 | 0.942 |
| Two frames per packet after a link loss | 0.0125 x 4 | 60 | 0.946 |
| Slower checks near congestion; less feedback without a standby | 0.0125 x 4 | 80 | 0.957 |
| Feasibility from the lower of the last two samples, not the smoothed mean, which lagged 600 ms | 0.0125 x 4 | 60 | 0.975 |
| A new link announces itself twice, then a silent connection waits 2.5 s | 0.0125 x 4 | 80 | 0.978 |

The same code at full scale gave p99 820 ms: a few of the 80 regions still collapsed. From there on, six seeds at scale 0.2
(about 7,500 hit streams), with crew gateways on:

| Change | Gap p99 | Streams over 100 / 300 ms | On time |
|---|---|---|---|
| Start | 1,640 | 527 / 455 | 0.968 |
| Skip every third frame that is too slow to pair while a queue is measured | 1,120 | 303 / 214 | 0.976 |
| Pair frames despite a standby once off cellular; fewer search packets; a copy every fourth frame, not third | 700 | 192 / 133 | 0.978 |
| No standby gateway, and no immediate gateway, on a phone with over three peers | 160 | 98 / 51 | 0.979 |
| The same with transfers | 280 | 143 / 73 | 0.978 |
| Transfers in a group cut to a quarter, not a half, and regrow half as fast (utilization 0.33 to 0.23) | 180 | 116 / 51 | 0.978 |
| Factor 0.3, a failover counts as a link loss, standby links are probed in a recovery | 240 | 128 / 62 | 0.978 |
| A copy every fifth frame; skipping starts with 14 ms of slack (five of the six seeds) | 140 | 81 / 33 | 0.980 |
| Every second frame is skipped past 22 ms of queue (five of the six seeds) | 120 | 65 / 21 | 0.980 |

A quarter left a link that is 90% voice with too little for files (0.39 against the test's 0.40), so the factor is 0.3.

Alone, turning pairing off raised p99 from 120 to 1,300 ms (scale 0.2, seed 1, no gateways), and it lowers the bytes from 1.32
to 1.26 times one SRTP stream.

## Second round: the reaction to a queue

At full scale, 9 to 53 streams per run still exceeded 300 ms. I tagged every datagram with the reason for which it was sent,
and traced the worst streams. One Wi-Fi uplink went 10% over its capacity for half a second and stayed congested for 1.3 s.
A sender whose direct path was too slow moved to the relay paths on the same radios, whose estimates were stale, and sent
every frame, 16 bytes larger. Only the slowest streams had been skipping frames, and they cannot drain a queue alone.

`peak_tower_failure --scale 0.2`, 8 seeds, cumulative:

| Change | Gap p99 | Gaps over 300 ms | On time |
|---|---|---|---|
| Start | 240 | 83 | 0.9795 |
| No move to a relay on the same radios in a queue; a late stream keeps one frame in three | 170 | 57 | 0.9801 |
| Every stream skips, not only the slow ones | 105 | 15 | 0.9802 |
| A link loss counts for all connections of a phone | 98 | 4 | 0.9805 |
| 30 ms more for feedback without a standby; pairing with 4 ms less headroom | 98 | 3 | 0.9804 |

Such counts are too small to compare designs, so I wrote `stress_overload` (one region, links a tenth smaller, 12 CPU
seconds per seed). Gaps over 300 ms in 60 seeds, each change by itself unless it says otherwise:

| Change | Gaps over 300 ms |
|---|---|
| Start (two variants that differ only in probes) | 311, 425 |
| Skip whenever a crew has a queue, with no link loss | 271 |
| Skip half of the frames, not a third | 156 |
| That, and one frame in six for 500 to 1,000 ms after the queue (80 seeds) | 33 to 92 |
| That, and react at 7 ms of queue, not 10 | 7 to 24 |
| Slower optional checks in a queue | no change |

Without the gradual release, all senders returned to the full rate together and the load swung between 85 and 115%.

The receiver sees a queue about 150 ms before the sender's feedback does. Using it, on a milder variant of that scenario (50
seeds), gave 52 gaps without, 28 when it only slowed checks and started the release, and 9 when it made the phone skip at once.

Four ways to make a false recovery cheaper in a queue (no challenge in reply, 60 ms more for feedback, half the copies, a later
search) changed nothing measurable, singly or together, so they are gone.

**The price is the on-time ratio.** A link at 90% has queues of 7 ms by chance. Reacting to them with half of the frames
throughout cost 0.3 points (0.9794 to 0.9765), and limiting that to the first 3.5 s and one frame in four costs about 0.1. The
300 ms are a promise and 0.98 is a target, so the gap won.

**Jitter looked like a queue.** On ample links with 12 ms of jitter each, skipping lowered the on-time ratio from 0.963 to
0.893. Thresholds that learn the jitter quickly restored it (0.963), but learned the storm's queue as jitter too: 164 long gaps
against 5 in 32 stress seeds, or 27 with second differences. So a phone measures its jitter only while no link is lost, and
above 3 ms raises the threshold: 0.952 there, and 0.958 against 0.970 with 7 ms of jitter. The stress runs barely moved (81
long gaps against 59).

## Second round: two failures at once

The other long gaps were a link and a relay failing within a second, which `stress_double_failure` makes frequent. In every
trace a working path existed, but its lease had been suspended because half of the feedback went through the dead relay, or
because a copy from the dead link had gone unanswered. Gaps over 300 ms per 40 seeds:

| Change, cumulative | Gaps | Longest |
|---|---|---|
| Start | 26 | 960 |
| The receiver's cadence ignores pairing (its reports had come 100 ms late); the fan-out includes overdue paths | 19 | 960 |
| Doubted copies carry a challenge, and urgent responses take both relays | 8 | 500 |
| A suspended binding is challenged from every link | 3 to 5 | 420 |
| Links over which the peer was just heard come first (talking streams' p99 162 to 148) | 3 | 380 |

Wrong guesses: ranking standbys on the failed path's links last (worse when the relay was at fault: p99 165 against 133),
avoiding that kind of network for 3 s, renewing a spare binding before it lapses, and probing a link whose standby is overdue.

## Repairing silent connections later

Announcements after a move are half of the checks on a fallback link, so I spread those of silent connections at random
(`--scale 0.05`, 3 seeds):

| Spread | Check share | On time | Reattach p99 | Redundancy p99 |
|---|---|---|---|---|
| none | 0.42 | 0.9767 | 382 | 975 |
| 2.5 s | 0.36 | 0.9742 | 595 | 4,528 |
| 6 s | 0.33 | 0.9712 | 649 | 8,345 |

It stays far from 15% and breaks two targets that hold, so there is no switch for it. The link is emptiest while phones attach.

## Trade-offs

- **Gateways.** A standby gateway moves the voice of stranded phones onto a crewmate's Wi-Fi in the second in which that link
  is fullest; see [crew-gateway.md](crew-gateway.md).
- **Skipping frames** drops frames that might have arrived. It is limited to crews and to 15 s after a link loss, where
  the alternative is that the slowest paths get nothing until the queue drains. Unpairing under a
  queue, the earlier behaviour, raised the load by a third at the worst moment.
- **Not tried:** a shorter authentication tag (8 bytes less of 138, but weaker), and three frames per packet.

## What remains

Streams on paths of 70 to 80 ms have 14 ms or less for a queue, because the receiver reserves 16 ms of the 110 for the clock
error. A link that touches 100% for half a second still silences them for longer than 300 ms. Checks peak at over 40% of a
fallback link: a phone that attaches sends about 3.6 KB, of which bindings, one registration and one announcement per peer are
1.6 KB. That alone is 16% of the link while half of the phones attach within one second, so the 15% target is out of reach here.
