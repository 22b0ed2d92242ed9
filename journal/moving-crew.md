# A moving crew saves bytes before it measures a queue

[The peak's tail](where-the-time-goes.md) is the queue of a shared link that is offered 100 to 110% of its capacity for about half a second. A queue of 30 to 50 ms makes every frame
of the slower paths late, and reports show it some 250 ms after it began. So the rules of [rate-control.md](../docs/rate-control.md#states-of-a-budget) for a moving crew apply from the move on.

**Method.** Each candidate was a switch in one build. A run is one region whose phones all lose LTE: `peak_tower_failure` with `--scale 0.0125 --set faults.tower.count=39800`, ended at 38 s.
One queue changes a run completely, so differences below about a fifth in the counts are noise. All seeds of the next two sections were tuned on, and the rules applied from three peers on.

In the worst 100 ms before the queue of seed 10, the Wi-Fi uplink was offered about 60% first transmissions, 5% binding proofs, 5% lease probes, 4% link reports, 5% files and 6% traffic of gateways.
About a sixth of the voice was for listeners without a link. Flow reports were 11% of the downlink.

## Each change alone

Seeds 1 to 32. Gaps above 300 ms are counted among all 26,514 streams that were open at the fault.

| Change | Gaps above 300 ms | Talking streams' p99 (ms) | On time | Kept |
|---|---|---|---|---|
| None | 263 | 660 | 0.9771 | |
| Packing ignores the reported slack | 235 | 660 | 0.9782 | Yes |
| Three frames per packet | 225 | 660 | 0.9776 | Yes |
| No copies to a second relay on the same link | 162 | 620 | 0.9792 | Yes, on all links |
| Reports may be 60 ms late | 202 | 1,300 | 0.9784 | Yes |
| Reports every 160 ms | 237 | 720 | 0.9787 | No; see [Cost](#cost) |
| No optional proofs or family probes | 207 | 660 | 0.9782 | Yes |
| No lease probes for silent connections | 108 | 540 | 0.9778 | No; see below |
| The first row, without the reserve of 6 ms | 178 | 600 | 0.9757 | No: 2.3 times the violations |
| Packing by the reported slack alone | 260 | 660 | 0.9773 | No |
| No steady copies | 239 | 580 | 0.9770 | No |
| Always pairs on a crew's contended link | 285 | 620 | 0.9778 | No |

## Combinations

The seven worst of those seeds and five others; 9,944 streams. *Base* is the first, third, fifth and sixth change, with the thinning.

| Change | Gaps above 300 ms | Talking streams' p99 (ms) | On time |
|---|---|---|---|
| None | 245 | 1,580 | 0.9690 |
| Only every third undeliverable frame is sent | 170 | 720 | 0.9704 |
| Base | 118 | 600 | 0.9751 |
| Base, thinning only on a congested path (kept) | 83 | 540 | 0.9769 |
| Base, thinning to every fifth frame | 121 | 580 | 0.9735 |
| Base, with three frames (kept) | 54 | 420 | 0.9772 |
| Base, renewing only the lease in use early (kept) | 50 | 460 | 0.9776 |
| Base, with reports that may be late (kept) | 78 | 560 | 0.9764 |
| Base, with no retransmission of undeliverable frames and no second relay on the standby (kept) | 110 | 620 | 0.9754 |
| Base, also on any congested link of a crew | 107 | 580 | 0.9747 |
| Base, from the first suspicion of the link on | 118 | 600 | 0.9752 |
| Base, without feedback on late frames | 109 | 640 | 0.9750 |
| Base, without lease probes for silent connections | 28 | 460 | 0.9754 |

Omitting the lease probes of silent connections gains most, and is the next thing to try. It was not kept, because a talkspurt then waits a round trip for its lease, and regions without a queue fell by 0.002 to 0.004 on time.

## Who applies the rules

With three peers and for group calls, two ranges of the seed gate had new failures: `groups`, and `call_stuck` in two seeds of `hidden_clock_steps`. Those two have 0.10 to 0.17 of their frames on time with
or without the rules, and are stuck some 20 s after the faults; they were not traced further. The rules now need four peers and no group call. That limit was chosen after seeing those failures.

## Cost

For 5 s after a move, the failure of a relay is noticed up to 60 ms later and recovered without copies, and frames wait up to 40 ms longer for their packet. On a congested path, a listener that returns misses a few more frames.

With reports every 160 ms as well, the longest gap of `StressTest.CallsSurviveALinkAndARelayThatFailTogether` was 320 ms, against its limit of 300. Without them it is 240, and before these rules it was 160.

## Result

Commit acb99c6a, which still had the reports every 160 ms, on seeds that were not tuned on.

| Case | Before | With the rules | Target |
|---|---|---|---|
| Full scale, seed 880101: gap p90, p99 and last (ms) | 80, 720, 5,660 | 60, 280, 880 | A p99 of 60 and none above 300, missed |
| Its on-time ratio; refused talkspurts | 0.9833; 79 | 0.9859; 0 | 0.988, missed |
| Its `slow_resume`; `call_stuck` | 375; 1 | 179; 34 | 0, missed |
| Its reattachment while talking, p99 (ms) | 257 | 283 | 200, missed |
| Seeds 880102 and 880103: gap p99; last; on time; `call_stuck` | Not run | 160 and 260; 1,660; 0.986; 0 and 11 | Missed |
| `peak_elastic`, scale 0.05, seeds 880201 to 880203 pooled: gap p99; on time | 100; 0.9882 | 140; 0.9874 | 60; 0.988, missed |
| `peak_half_capacity`, the same | 3,700; 0.892 | 3,160; 0.911 | 160; 0.98, missed |
| `peak_overload`, scale 0.025: on time; emergency calls | 0.420; 0.54 | 0.419; 0.53 | 0.72; 0.97, missed |

`peak_elastic` is a little worse, and **`call_stuck` rose**: the listed streams lose 15 to 40% of their frames after 39 s, when the rules have ended. That was not traced.
Presumably a link that had no queue keeps its ceiling, so all its speakers return to single frames and fill it then.

The final rules (commit 6a8edc22, seeds 880301 to 880303) have a gap p99 of 120 to 220 ms, and `call_stuck` is 1 to 2 again; at half the capacity it is 1 to 20, against 1 to 2 without the rules.
`peak_elastic` has 0.9875 on time against 0.9883, so it now misses that target. Those comparisons are between different seeds.

What stands in the way: in seed 880101, 438 of the 535 ms of the slowest 1%'s mean gap are still shared queues. Beyond the p90, about 50 ms of the mean gap
are frames sent over the failed link, which only an earlier detection or a copy saves.
