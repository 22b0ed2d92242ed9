# The file controller of the second call core

## Problem

Files took 1.6 to 3.7 times as long as with TCP BBR on recorded LTE links, up to 9 times beside a call, and almost stopped beside a CUBIC
upload. On the second core, a few scheduling delays also capped a file beside a call at 1 to 40 kB/s for a minute. The first controller
([file-congestion-control.md](file-congestion-control.md)) took every stall for a queue, clamped its rate to one delivery sample, and
restarted after two timeouts.

The constraint is the calls of phones that the sender cannot see. `congestion_test` allows twenty senders that start on a link with 90%
voice 20 ms of queue, and the peak has senders with fewer than three peers, which no `FileAllowance` caps.

## Design

`FileCongestionController` keeps a rate, and a window of one round trip of it. A stall fills the window and changes nothing else.
`FileQueueMeter` reports a queue as standing only once a packet that left after the stall has met it too.

Figures are `file_link_utilization` in the simulator, one seed, from the start of the transfer; headers leave at most 0.95. The parameters were
tuned on these three traces, so their rows are optimistic.

| Case | First controller | Now |
|---|---|---|
| 10 Mbit/s, 50 ms RTT, first 4.5 s | 0.73 | 0.78 |
| The same with 4 ms of jitter | 0.70 | 0.68 |
| The same beside a call, without jitter | 0.45 | 0.69 |
| 100 ms RTT, 1% loss, first 5 s | 0.31 | 0.61 |
| 600 ms RTT, first 10 s | 0.07 | 0.23 |
| AT&T, T-Mobile, Verizon | 0.25, 0.27, 0.44 | 0.62, 0.78, 0.83 |
| The same beside a call | 0.01, 0.03, 0.05 | 0.29, 0.54, 0.49 |
| Points of on-time frames that the file costs that call | 0.2, 0.4, 0.2 | 4.4, 1.7, 2.4 |
| Stalls of up to 50 ms beside a call | 0.13 | 0.80 |

In the lab, a file of 5 MB took the following multiples of BBR's time in the same run (two runs each). The machine was overloaded, with 13 to 43 ms of
emulator lag, which a delay-based sender reads as a queue and BBR ignores. These figures do not compare with those of an idle machine, which were not measured.

| Link | Target | Measured |
|---|---|---|
| Fixed LTE; 100 ms with 1% loss; satellite | 1.05 | 1.76, 1.76; 2.07, 1.89; 2.62, 1.35 |
| T-Mobile; Verizon | 1.15 | 2.07, 2.00; 1.55, 1.79 |
| T-Mobile; Verizon; fixed LTE, each beside a call | 2 | 4.16, 2.03; 2.63, 2.81; 10.1, 4.3 |
| Beside CUBIC | 2.5 | 2.30, 2.96 |

## Steps

Each row is one change on the design of that moment.

| Change | Effect |
|---|---|
| A window, no restart after timeouts, and packets that stay in flight during a silence | Traces: 0.49, 0.64, 0.64 |
| A queue may last 16 stalls instead of 2, with the other stall constants from a parameter search | Traces: 0.54, 0.68, 0.70 to 0.79, 0.80, 0.80. But on shared Wi-Fi with stalls, another phone's talkspurt was refused in one seed of 16. |
| That only on a cellular link, which has a queue per device; 3 stalls elsewhere | No refusal in 16 seeds |
| Compete at a rate, not with a window, and stop growing after a loss or a fall of the delay | Share beside CUBIC, worst seed: 0.17 to 0.64. Ten senders after CUBIC has left: a queue of 295 ms to 2 ms. |
| While not growing, lose 4% per round trip | That queue had needed up to 7 s to drain. With 6%, the worst share of eight seeds is 0.21. |
| Ramp the startup's growth over 18 rounds if the delay varies | Twenty senders: 42 ms to 16 to 21 ms. It costs a link with jitter about 0.1 of its first seconds. |
| Measure the transmission time with an empty probe before a packet | On 70 kbit/s, a packet's own 46 ms had looked like a competitor's queue. |
| One trickle for all paths of a link | On 70 kbit/s, four paths had each sent their own. On time: 0.85 to 0.96 or more. |
| Headroom also for a device with fewer than three peers, unless the link has stalled lately | `peak_elastic`: 21 `unexplained_loss` in three seeds to 1 |
| A slow sender tolerates the usual delay, if acknowledgements meet it too | Every packet delayed by 10 ms on average, beside a call: about 10 kB/s to 80 to 100. Six lab tests passed at a load of 60 on 16 cores, of which two had failed. Without the condition, the peak had 18 violations. |
| The allowance grows multiplicatively after 6 s without a delayed packet; a gateway's clients have none | 1 MB through a gateway had taken over 60 s; the test now takes 14 s. |
| One packet before the first flight, a window of one packet at low rates, a median of packet pairs, a call's room behind a policer | Ten thin scenarios, 12 seeds each: 96 violations to 62, against 34 without files. It costs a round trip: 0.65 to 0.61 at 100 ms, 0.33 to 0.23 at 600 ms. |
| Halve the rate for two minutes after an outage that followed a fast start, beside voice or for the second time | Behind a UDP flood protection: one gap in 60 s instead of five. Without the last condition, an ordinary link failure halved a file. |
| Beside a call: a noise tolerance of at least 7 ms, no headroom below 60 kB/s outside a crew, and at most 1.4 times the delivery rate while queued | Restores 0.8 of a link that pauses, and two lab tests at a load of 60. `peak_elastic`, seeds 5001 to 5005: 0.9876 on time, but 17 `slow_resume` and 32 `unexplained_loss`, mostly at fast senders with fewer than three peers. Three seeds had had about two of each. |

`peak_elastic` at scale 0.0125, seeds 5001 to 5003, before the last four rows: 0.9884 on time against 0.9879, a frame size of 60.5 bytes after the fault
against 56.0, and a file utilization of 0.16 against 0.26.

## What failed

- Ten full packets at the start: twenty senders filled the queue of 300 ms and then took it for their base delay. The start is ten small ones.
- Growth that rises with the square root of the rate passed that test, but used 0.06 of a link with jitter in its first 4 s.
- Telling a radio from a shared link by the variation of the delivery rate: the senders' own control varies it too.
- Taking a first RTT above the idle RTT for a lasting queue: jitter of 20 ms then starved the file. Only the least RTT counts.
- Inheriting the rate of any path between the same links: a LAN path handed 2 MB/s to one through the uplink, which filled a cell in `peak_half_capacity`.
- Measuring the stall filter in send time: a link that fell to 300 kbit/s kept 500 ms of queue for a second.

## Open

- The targets over BBR's time are missed in that run. The simulator's first seconds show that 1.05 is out of reach on an idle machine too.
- A crew's phone never competes, and its allowance still falls to the floor on a starved machine, except through a gateway. The queue of calls
  that lack capacity does not drain either, and I found no local sign that tells the two apart.
- Beside a call with a round trip above 100 ms, the startup takes about 10 s. A faster one is at full rate when
  `FieldTest.TransferYieldsWhenTheRateDrops` cuts the link to 15%. One round trip of bytes then delays the feedback by over 300 ms, and P1 stops
  the peer's frames. The first core fails that test too if its file starts 7 s earlier.
- sim-4 remains: the file is at its floor, and voice and checks alone offer more than the link's rate. Late frames that measure the queue every 100 ms were most of
  that. Spacing them by their lateness took seven thin scenarios, 40 seeds each, from 76 stuck transfers to 61, and from 28 stuck calls to 15.
  With 1.5 times that, an emergency call on a thin link delivered too few frames.
- Of 127 failing field seeds of the gate, 37 pass without their transfers; I did not count the reverse. In several, the receiver's acknowledgements take 3 to 6 kB/s of
  its thin uplink, because each small packet gets its own. Spacing them on a congested link was not tried.
