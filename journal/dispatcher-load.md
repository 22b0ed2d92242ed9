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

## Independent check: the recovery can still exceed the core

`dispatcher_outage`, seed 7031, in the simulator. 1% of the streams talk, where the benchmark has 10 talkers. With 2,200 calls, a stall of the dispatcher or a pause of all servers for 5 s violates nothing either.

| Calls | CPU costs | Steady load; worst second, in cores | On time | Closed ends |
|---|---|---|---|---|
| 2,200 | Default | Not recorded; 0.33 | 1.000 | 0 |
| 2,200 | 3 times | 0.23; 0.71 | 0.998 | 0 |
| 2,200 | 4 times | 0.29; 1.00 | 0.982 | 0 |
| 2,200 | 5 times | 0.34; 1.00 | 0.053 | 400 |
| 2,200 | 5 times, answering expired requests | 0.34; 1.00 | 0.052 | 268 |
| **10,000** | **Default** | 0.43; 1.00 | **0.049** | **1,899** |

Recovery takes over three times the steady load. Beyond one core the sockets overflow, and the overload lasts until calls close; dropping expired requests does not cause it. The supposed
cause, not traced, is that each peer whose packets go unanswered keeps searching. This is dispatcher-1.
