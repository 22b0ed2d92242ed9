# Keeping the fallback links out of overload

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

## Trade-offs

- **Gateways.** A standby gateway moves the voice of every stranded phone onto a crewmate's Wi-Fi in the very second in which
  that link is fullest. That saved a second of audio for those phones and cost far more for everyone else. A crew's phone now
  uses a gateway only after 4 to 5 s without an uplink. `GatewaySettings::is_always_eager` restores the standby.
- **Skipping frames** drops frames that might have arrived. It is limited to crews, to 15 s after a link loss and to paths
  with little slack, where the alternative is that the slowest paths get nothing until the queue drains. Unpairing under a
  queue, the earlier behaviour, raised the load by a third at the worst moment.
- **Not tried:** a shorter authentication tag (8 bytes less of 138, but weaker), and three frames per packet.

## What remains

Streams on paths of 70 to 80 ms have 14 ms or less for a queue, because the receiver reserves 16 ms of the 110 for the clock
error. A link that touches 100% for half a second still silences them for longer than 300 ms. Checks peak at over 40% of a
fallback link: a phone that attaches sends about 3.6 KB, of which bindings, one registration and one announcement per peer are
1.6 KB. That alone is 16% of the link while half of the phones attach within one second, so the 15% target is out of reach here.
