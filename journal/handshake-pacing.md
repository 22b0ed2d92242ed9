# Pacing handshakes

## Problem

Handshakes had no budget; see [the bug](bug-load9-3-handshakes-with-offline-peers.md). Three needs conflict. One new call must repeat its initiation within 42 ms.
Thousands of calls to online phones must connect within their 10 s. Offline peers must cost almost nothing, for days.

## Options

Only the last was built. The others were rejected by calculation.

| Option | Why not |
|---|---|
| The recovery budget of `LinkEgress` | At 100 B/s per connection, the 1.5 kB of a first handshake take 15 s. Its cost factor of 40 would stop a call beside a TCP upload. An attempt also takes all links at once. |
| A certificate request as the probe, and an initiation once a relay has a binding | The request is padded to the size of its answer and goes to two relays, so it is as large as an initiation. A relay also keeps the binding of a dead phone for 60 s. |
| Only the owner of a group searches | Members that lose each other while the owner reaches both, or is away, would never reconnect. |
| One queue per device, by priority and then by the fewest attempts. An answer returns its bytes. Searches have a bucket of their own. | Chosen. |

The refund makes the burst a window: answers clock the handshakes with online peers, and the rate binds only for offline ones.
A handshake's timeout starts with its first attempt, or a long queue would let some expire unsent.

## Result

`peak_tower_failure` at scale 0.025, seeds 8101 to 8104 pooled. The gain in the gap is probably chance, since few phones dial.

| | Before | After |
|---|---|---|
| Call setup: p50, p99 in ms | 249, 677 | 247, 557 |
| Gap p99 in ms | 200 | 80 |
| On time | 0.9876 | 0.9884 |

1,000 fresh fuzzer seeds of four ranges had the same failures, less one.

Handshake responses, proofs and registrations still have no byte budget. Their senders limit them.
