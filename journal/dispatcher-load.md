# A dispatcher's waiting connections

## Problem

On real sockets, a dispatcher with 2,200 calls on two links and one core was silent for 37 s or more after an outage of 5 s, and 202 to 1,129 calls
closed. With 10,000 calls, a move closed 9,690. `ControlPacer` gave every deferred connection the time of the next token. All woke for each
token, and the token rate grows with the connections too, so the work was quadratic.

## Options

| Option | Result |
|---|---|
| Spread the retries over 1 s | Confirmed the cause. The work per token still grows with the waiters. |
| A queue that calls its first waiter back | Not built. Four components keep their retry in a timer of their own, and the core is being replaced. |
| A queue in which each waiter has its own retry time, one token after its predecessor's | Linear. But a waiter that no longer needs its token delays the next: 18 of 550 group seeds failed instead of 14, and 48 of 1,002 with hidden clock steps instead of 44. |
| The same, and the first 8 waiters all retry at the next token | Chosen. Those counts are 14 and 44 again. |

After a move the bucket held one token, which a late timer would waste, so it now holds those of 4 ms. That part was not measured by itself.

## Result

| Advances of connections per call (`DispatcherTest`) | 50 calls | 400 calls |
|---|---|---|
| Before: outage; move | 152; 101 | 562; 275 |
| The test's limit | | 1.2 times that with 50 |

With the third option, the 2,200 calls had a gap of 73 ms beyond the outage, and none closed. `bench.dispatcher.dispatcher_load_bench` measures
10,000 calls; [docs/performance.md](../docs/performance.md) has its figures.

What remains is linear, but not divided: `add_link` and each change of the candidates visit all connections under the Endpoint's mutex, for about
150 ms with 10,000. Several follow each other in a move, and one run on a busy machine had a gap of 687 ms. A profile after the outage showed no other
function of the product above 2.5%.
