# Measuring what a listener hears

## Problem

The longest gap was the only measure of audio, and it was checked only after a link failure. A sender that skipped four
frames in five passed with an 80 ms gap, and the product was tuned on one load of one scenario.

## The starting point: commit 894d7ba

Simulated with `bench.sim.peak_bench --scale 0.1 --seed 1 --runs 3 --no-sweep`, so each row pools three runs of 4,000
phones. The product is exactly that of 894d7ba. It has no bitrate range and no priority, so the workload's use of both was
removed for this build, and every frame has 80 bytes. The capacity exemption of the elastic cases still assumes 20 bytes,
which is why `peak_half_capacity` has the figures of `peak_overload_fixed` but more violations. Times are in ms.

| Case | Talking streams | Gap p99 / max | Starting: p99 / max | Span p99 | Lost p99 | On time | Air |
|---|---|---|---|---|---|---|---|
| `peak_tower_failure` | 530 | 200 / 260 | 80 / 360 | 1,200 | 41 | 0.976 | 1.21 |
| `peak_wifi_failure` | 3,494 | 140 / 340 | 40 / 120 | 960 | 27 | 0.985 | 1.23 |
| `peak_all_talking` | 5,316 | 120 / 300 | - / - | 1,120 | 54 | 0.981 | 1.11 |
| `peak_36_pairs` | 568 | 80 / 120 | 40 / 80 | 480 | 10 | 0.991 | 1.29 |
| `peak_36_pairs_loaded` | 669 | 9,040 / 10,000 | 7,960 / 8,660 | 9,220 | 463 | 0.756 | 1.23 |
| `peak_nat_rebind` | 1,528 | 340 / 540 | 160 / 460 | 1,120 | 34 | 0.975 | 1.34 |
| `peak_asymmetric` | 357 | 120 / 160 | 40 / 200 | 740 | 19 | 0.974 | 1.22 |
| `peak_elastic` | 506 | 180 / 280 | 100 / 340 | 1,020 | 38 | 0.974 | 1.22 |
| `peak_instant` | 500 | 480 / 540 | 200 / 480 | 1,460 | 63 | 0.97 | 1.2 |
| `peak_small_cells` | 548 | 2,280 / 3,540 | 1,140 / 3,640 | 3,860 | 170 | 0.92 | 1.2 |
| `peak_half_capacity` | 446 | 8,460 / 10,020 | 6,880 / 7,540 | 8,620 | 472 | 0.388 | 1 |
| `peak_two_party` | 1,628 | 7,400 / 10,120 | 7,040 / 9,960 | 10,000 | 485 | 0.123 | 1.18 |
| `peak_tower_returns` | 534 | 680 / 1,400 | 640 / 1,200 | 1,880 | 71 | 0.954 | 1.31 |
| `peak_overload` | 220 | 10,000 / 10,020 | 6,700 / 6,700 | 10,000 | 500 | 0.312 | 0.634 |
| `peak_overload_fixed` | 446 | 8,460 / 10,020 | 6,880 / 7,540 | 8,620 | 472 | 0.388 | 1 |

| Case | `reattach_talking_ms` p99 | `call_setup_ms` p99 | `move_bytes_six_silent_calls` mean | `check_link_share` p99 | `check_bits_per_s` |
|---|---|---|---|---|---|
| `peak_tower_failure` | 471 | 610 | 2,805 | 0.458 | 495 |
| `peak_wifi_failure` | - | 477 | - | 0.144 | 531 |
| `peak_all_talking` | 379 | 553 | - | 0.191 | 770 |
| `peak_36_pairs` | - | 582 | - | 0.171 | 614 |
| `peak_36_pairs_loaded` | - | 9,830 | - | 1.16 | 854 |
| `peak_nat_rebind` | 1,212 | 1,768 | 1,312 | 0.338 | 495 |
| `peak_asymmetric` | 553 | 1,805 | 2,895 | 0.486 | 522 |
| `peak_elastic` | 448 | 578 | 2,806 | 0.455 | 493 |
| `peak_instant` | 549 | 642 | 3,012 | 0.513 | 493 |
| `peak_small_cells` | 1,249 | 2,199 | 2,760 | 0.563 | 513 |
| `peak_half_capacity` | 9,366 | 10,190 | 960 | 1.09 | 2,741 |
| `peak_two_party` | 5,356 | - | - | 0.63 | 12,080 |
| `peak_tower_returns` | 769 | 599 | 2,799 | 0.531 | 493 |
| `peak_overload` | 10,273 | 10,390 | 1,773 | 2.36 | 1,942 |
| `peak_overload_fixed` | 9,366 | 10,190 | 960 | 1.09 | 2,741 |

| Case | Emergency calls on time | `full_link_voice_share` min / mean | `usable_stream_ratio_full_link` |
|---|---|---|---|
| `peak_overload` | 0.327 | 0 / 0.022 | 0.0053 |
| `peak_overload_fixed` | 0.395 | 0 / 0.106 | 0.0328 |

Violations:

| Case | `slow_resume` | `impaired_audio` | `unexplained_loss` | `slow_recovery` | `call_stuck` | `late_frame` | `stray_media` | `transfer_stuck` |
|---|---|---|---|---|---|---|---|---|
| `peak_tower_failure` | 581 | 266 | 707 | 0 | 7 | 0 | 0 | 0 |
| `peak_wifi_failure` | 1,319 | 254 | 925 | 0 | 5 | 0 | 0 | 0 |
| `peak_all_talking` | 20,601 | 1,494 | 13,914 | 0 | 21 | 0 | 0 | 0 |
| `peak_36_pairs` | 289 | 12 | 264 | 0 | 0 | 0 | 0 | 0 |
| `peak_36_pairs_loaded` | 2,739 | 3,491 | 14,786 | 484 | 761 | 2,020 | 0 | 0 |
| `peak_nat_rebind` | 1,437 | 322 | 1,782 | 0 | 16 | 0 | 0 | 0 |
| `peak_asymmetric` | 622 | 306 | 1,217 | 0 | 0 | 0 | 0 | 0 |
| `peak_elastic` | 2,185 | 1,614 | 3,038 | 0 | 75 | 0 | 0 | 0 |
| `peak_instant` | 2,894 | 1,935 | 3,651 | 0 | 124 | 0 | 0 | 0 |
| `peak_small_cells` | 7,605 | 2,947 | 7,916 | 7 | 874 | 0 | 0 | 0 |
| `peak_half_capacity` | 1,760 | 19,799 | 16,574 | 12,515 | 1,452 | 53 | 28 | 2 |
| `peak_two_party` | 11,243 | 15,234 | 11,881 | 9,587 | 5,095 | 32 | 39 | 0 |
| `peak_tower_returns` | 3,874 | 1,614 | 3,873 | 0 | 25 | 0 | 0 | 0 |
| `peak_overload` | 715 | 2,038 | 39,178 | 1,037 | 41 | 791 | 0 | 70 |
| `peak_overload_fixed` | 982 | 6,481 | 6,383 | 2,573 | 222 | 53 | 28 | 2 |

The reference's 73,800 streams are 530 `hit_talking` (0.966 on time), 1,300 `hit_starting` (0.984), 7,600 `reattached`
(0.960), 41,987 `not_hit` (0.994) and 1,481 new calls (0.89); the other 20,902 are excluded, nearly all as silent. In
`peak_nat_rebind`, 242 streams are `unnoticed_rebind`, with a p99 of 2,051 ms.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What is one SRTP stream for an elastic call? | 136 bytes for every frame, or the submitted size plus 56 | The submitted size. With 136 bytes, shrinking the frames would pay for any number of copies. |
| Which streams talk over a link? | Only those with no other path; or each frame on the path that its neighbors were delivered over | The latter. With the former, a Wi-Fi backhaul looks empty whenever its phones also have LTE. Piling calls on one link gains nothing, because the other path then has capacity and P2 applies. |
| Does random loss extend an impaired span? | Count every lost frame; or leave out those whose datagram met random loss, a stall or a wake-up | The metric counts every frame, and the checker leaves those out. Three random losses up to 200 ms apart make a span, which among tens of thousands of streams would make zero violations unreachable without duplicating every frame. This is by estimate; it was not measured. |
| How does a checker know that the network did not lose a frame? | A statistical bound from the links' loss rates; or a record of every dropped or slow voice datagram | The record. It detects one skipped frame in 25, which a bound that allows loss bursts cannot. Packets are encrypted, so any incident of the connection within a frame's deadline explains that frame. |
| Do `slow_recovery` and `call_stuck` apply without capacity? | Yes; or the exemption of the 300 ms | The exemption. At load 2.5 most talkspurts cannot be carried, so some streams must stay silent for seconds. |

## What the stricter checks found

Of fuzz seeds 1 to 2,000, none failed before and 36 did afterwards, with the same product: `unexplained_loss` 27 times,
`slow_resume` 20 times, `impaired_audio` 4 times, and `late_frame` in one seed. Traces of some of them show:

| Seed | Cause |
|---|---|
| 1274, 1355 | The sender sends no frame over a path of about 80 ms, whose RTT is 165 to 180 ms because of slow uplinks. |
| 1827 | Every leased path uses one relay, which crashes, although the NATs allow a direct path. |
| 80 | A link has returned with a new address while a relay is down, and the sender is still without a path 680 ms later. |

Zero violations is within reach: with rate control, `peak_elastic` at load 0.1 without files had one, a span of 320 ms
(`--scale 0.025 --seed 1`).

## Judging a new call core

- **The worst seed replaces pooled seeds.** A target holds on each seed, and pooling hid a bad one. Each seed also has its own process, which gives it a heap figure.
- **A failed zone made most relayed streams unjudged.** The ground truth assumes the worst choice of home servers, so with three or more servers down no relayed path
  was feasible. Homes are in distinct zones, so `measurement.assumes_home_in_each_zone` counts on any zone that is whole. It is off by default because it could change the
  verdicts of fuzz seeds, whose ceilings are those of release 0.3.0. `peak_three_sites` kills no further server for the same reason: a second incomplete zone would exclude its regions' streams.
- **A pool restart has no hit streams to speak of,** since relayed streams lose their feasible path. `audio_gap_any_class_ms` counts the pool's outage and leaves out a phone's own.
- **`--quick` has 250 phones** and takes 67 s on 4 cores. Its gap percentiles rest on 5 to 35 streams in most cases. `full_bitrate_ms` gives 3.8 s for release 0.3.0, where the lab measured 3.7.

## The suite in releases 0.2.0 and 0.3.0

`roamlink-sim run scenarios/CASE.toml --seed 9001`, with transfers. Full scale is one run of
40,000 phones. The other rows pool three runs of 4,000 (`--scale 0.1 --runs 3`), and their p99 can move by a factor of two with the seeds.
These seeds were not used for tuning. Times are in ms.
[scenarios.md](../docs/scenarios.md) describes the cases.

Release 0.3.0, at `--scale 0.1 --runs 3`:

| Case | Talking streams hit | Gap p99 | Gap max | Starting gap p99 | Impaired span p99 | On time | P2 violations | Registration p99 |
|---|---|---|---|---|---|---|---|---|
| `peak_elastic` | 514 | 200 | 280 | 80 | 320 | 0.984 | 2,070 | 5,949 |
| `peak_tower_failure` | 633 | 1,140 | 4,320 | 940 | 3,100 | 0.953 | 1,251 | 5,944 |
| `peak_nat_rebind` | 1,474 | 440 | 1,040 | 140 | 740 | 0.977 | 1,394 | - |

The three cases also violate `call_stuck` 0, 14 and 1 times, and `peak_tower_failure` delivers two frames up to 2.8 ms late.
Registration includes the 2 to 6 s for which a phone defers the removal of an address. Release 0.2.0:

| Case | Talking streams hit | Gap p99 | Gap max | Starting gap p99 | Impaired span p99 | On time | P2 violations |
|---|---|---|---|---|---|---|---|
| `peak_elastic`, full scale | 1,603 | 180 | 420 | 60 | 420 | 0.9846 | 6,257 |
| `peak_tower_failure`, full scale | 1,914 | 1,580 | 6,780 | 960 | 2,300 | 0.9643 | 6,273 |
| `peak_tower_failure` | 625 | 1,360 | 6,380 | 1,260 | 2,780 | 0.9603 | 2,177 |
| `peak_wifi_failure` | 3,705 | 180 | 560 | 60 | 600 | 0.9872 | 466 |
| `peak_all_talking` | 5,947 | 120 | 320 | - | 260 | 0.9927 | 239 |
| `peak_36_pairs` | 551 | 80 | 120 | 40 | 200 | 0.9924 | 33 |
| `peak_36_pairs_loaded` | 652 | 8,440 | 9,600 | 6,920 | 9,500 | 0.7874 | 4,248 |
| `peak_nat_rebind` | 1,419 | 480 | 720 | 240 | 780 | 0.9734 | 3,680 |
| `peak_asymmetric` | 471 | 1,060 | 1,540 | 660 | 1,280 | 0.9611 | 1,576 |
| `peak_elastic` | 507 | 140 | 260 | 60 | 420 | 0.9847 | 1,761 |
| `peak_crew_channel` | 783 | 200 | 420 | 180 | 360 | 0.9858 | 855 |
| `peak_instant` | 488 | 300 | 400 | 60 | 660 | 0.9841 | 1,938 |
| `peak_small_cells` | 508 | 680 | 2,840 | 460 | 1,000 | 0.9753 | 2,940 |
| `peak_half_capacity` | 701 | 7,300 | 10,000 | 5,560 | 8,720 | 0.6852 | 13,720 |
| `peak_two_party` | 1,813 | 640 | 1,800 | 520 | 1,540 | 0.9604 | 17,229 |
| `peak_tower_returns` | 517 | 180 | 220 | 100 | 340 | 0.9816 | 1,826 |
| `peak_overload` | 727 | 10,040 | 10,120 | 7,460 | 10,100 | 0.3705 | 5,456 |
| `peak_overload_fixed` | 993 | 9,080 | 10,120 | 6,300 | 10,080 | 0.4586 | 7,132 |
| `peak_crew_gateway` | 625 | 220 | 580 | 80 | 700 | 0.9881 | 1,172 |

| At full scale | `peak_elastic` | `peak_tower_failure` |
|---|---|---|
| Mean frame size in the fault (bytes) | 45.6 | - |
| Mean frame size before it | 71.0 | - |
| Bytes over those of SRTP, in the fault | 1.33 | 1.28 |
| Reattachment while talking, p99 | 406 | 1,012 |
| Call setup, p99 | 783 | 2,090 |
| Bytes for the move of a phone with six silent calls | 985 | 969 |
| Share of checks in a link's worst second, p99 | 0.25 | 0.31 |
| Registration, p99 | 201 | 212 |

- **Calls with fixed frames have longer gaps than with 0.1.0 on a link that fills.** At scale 0.1 on other seeds, 0.1.0 had a gap p99 of
  200 ms in `peak_tower_failure` and 120 in `peak_asymmetric`, because it skipped frames. It was worse in `peak_elastic` (180 ms, 0.974 on time),
  `peak_small_cells` (2,280, 0.92) and `peak_two_party` (7,400, 0.12); the first section has all cases. Give calls a bitrate range.
- **From a load of 1.2, and in `peak_36_pairs_loaded`, the move collapses the links,** because retries of checks, bindings and registrations fill them. In `peak_overload` and
  `peak_overload_fixed`, emergency calls are 0.35 and 0.42 on time. Those two and `peak_half_capacity` also
  delivered 19 late frames, and `peak_overload_fixed` violated P1 with 3 stray media packets. No other case did either.
