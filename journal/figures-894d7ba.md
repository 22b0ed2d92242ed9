# Figures of commit 894d7ba

Every figure, target, command and metric here is that of commit 894d7ba (0.1.0), before rate control, relay routes and wire
version 2. None describes the current version; [performance.md](../docs/performance.md) does. That commit's `docs/images/`
has the plots.

## The peak (simulated)

`roamlink-sim run scenarios/NAME.toml --seed N`: 40,000 phones, 120,000 sessions and 30 servers, with transfers.
A cell gives the range over seeds 1 to 3. In a bold cell, at least one seed misses the target. Times are in ms.
[simulator.md](../docs/simulator.md) defines the metrics.

| Metric | Target | `peak_tower_failure` | `peak_wifi_failure` | `peak_nat_rebind` | `peak_asymmetric` | `peak_36_pairs` | `peak_all_talking` |
|---|---|---|---|---|---|---|---|
| `audio_gap_ms`, p99 | 100 | 100 | 100 | **240** | **100 to 180** | 60 | **120** |
| The same, only streams that talk through the fault | 100 | **140 to 160** | **140** | **300 to 320** | **140 to 280** | 80 | **120** |
| `audio_gap_ms`, maximum | 300 | **280 to 620** | **380 to 440** | **720 to 1,740** | **500 to 720** | 120 to 160 | 240 to 260 |
| `resume_ms`, maximum | 300 | **about 10,000** | **about 10,000** | **about 10,000** | **about 10,000** | **about 10,000** | **about 10,000** |
| `gap_recovery_ms`, maximum | | 355 to 694 | 475 to 495 | 721 to 1,727 | 580 to 814 | 172 to 193 | 325 to 339 |
| `on_time_ratio` | 0.98 | **0.976 to 0.979** | 0.985 | **0.976 to 0.977** | **0.972 to 0.976** | 0.991 | **0.9796 to 0.9806** |
| `air_byte_ratio` | 1.6 | 1.22 | 1.22 to 1.23 | 1.35 | 1.22 | 1.29 | 1.10 to 1.11 |
| `check_link_share`, p99 | 0.15 | **0.44 to 0.46** | 0.144 to 0.149 | **0.35 to 0.36** | **0.46 to 0.49** | **0.17 to 0.18** | 0.11 to 0.12 |
| `check_bits_per_s` | 700 | 491 to 493 | 529 to 530 | 491 to 493 | 522 to 524 | 615 to 617 | **767 to 769** |
| `reattach_ms`, p99 | 450 | 372 to 375 | | **774 to 861** | **451 to 470** | | 377 to 379 |
| `registration_ms`, p99 | 300 | 200 to 201 | 186 to 188 | | 278 to 280 | 196 to 202 | 199 to 200 |
| `call_setup_ms`, p99 | 600 | 561 to 581 | 478 to 493 | **972 to 1,160** | **1,550 to 1,680** | 558 to 593 | 541 to 564 |
| `call_setup_raw_ms`, p99 | 600 | **2,097 to 2,139** | 478 to 493 | **1,020 to 1,172** | **3,350 to 3,470** | 558 to 593 | **2,094 to 2,136** |
| `redundancy_ms`, p99 | 2,000 | 980 to 984 | 417 to 422 | 1,038 to 1,158 | 1,049 to 1,066 | 407 to 416 | 316 to 324 |
| Violations of P2 (`slow_resume`) | 0 | **1 to 15** | **1 to 9** | **85 to 110** | **10 to 42** | 0 | **1 to 6** |
| `gaps_beyond_clock_margin` | | 0 | 0 | 0 | 2 to 8 | 0 | 0 |

No run violated P1 or P3 to P5. The first row covers streams that talk through the fault and streams that start during it.
`resume_ms` ends at a stream's longest gap, which is often one lost frame seconds after the fault; `gap_recovery_ms` is the
time without audio. `call_setup_raw_ms` includes the time in which a phone has no network. The last row counts further gaps
above 300 ms, on paths that are within the deadline but not within the clock margin.

The tail has three causes; journal/overload.md has the traces:

- A fallback link is full for a moment, most often when its files are at their highest rate as the fault starts. Paths of
  70 to 80 ms have no slack for a queue.
- A link and a relay fail within the same second.
- After a NAT rebind, a silent phone with one link is unreachable until it next proves its address.

| Tower failure | `audio_gap_ms`, p99 | Maximum | `on_time_ratio` | Violations of P2 |
|---|---|---|---|---|
| `--scale 0.05` | 80 to 100 | 160 to 200 | 0.975 to 0.982 | 0 |
| `--scale 0.1` | 80 to 180 | 160 to 360 | 0.975 to 0.977 | 0 to 2 |

## Gap against bytes (simulated)

```sh
/usr/bin/python3 -m bench.sim.redundancy_bench --scale 0.1 --runs 4
```

| Mode | Gap p99 / max (ms) | On time | Bytes |
|---|---|---|---|
| single path with rescue | 160 / 260 | 0.977 | 1.18 |
| adaptive, every 5th (default) | 100 / 260 | 0.977 | 1.21 |
| adaptive, every 3rd | 120 / 280 | 0.976 | 1.25 |
| adaptive, every 2nd | 200 / 520 | 0.970 | 1.31 |
| repeat previous | 300 / 660 | 0.940 | 1.55 |
| always duplicate | 3,300 / 7,600 | 0.551 | 1.54 |

More copies than the default lengthen the gap, because they fill the links that remain.

## Failover beside other systems (lab)

```sh
/usr/bin/python3 -m bench.lab.failover_bench --links clean lossy --talk two-way one-way --jobs 24
```

Two phones behind port-preserving NATs, on the links of [lab.md](../docs/lab.md); Wi-Fi fails silently.
Three runs per cell, at nice -10 on a virtual machine with 32 cores and a load average of 23. Each
cell is the gap in ms (median / maximum), then the IP bytes over one SRTP stream before and after
the failure. "None" means no recovery within 10 s. The targets on clean links are a gap of 0 / 20
and 1.35x.

| Links | Talk | Wi-Fi fails at | Roamlink | libwebrtc, default | libwebrtc ICE, tuned | MPTCP, tuned |
|---|---|---|---|---|---|---|
| clean | two-way | the caller | 0 / 0; 1.08x, 1.17x | 3920 / 3960; 1.49x, 1.46x | 100 / 120; 2.12x, 2.04x | 0 / 20; 1.18x, 1.20x |
| clean | two-way | both ends | 0 / 0; 1.08x, 1.06x | none; 1.49x, 0.59x | 120 / 120; 2.12x, 2.04x | 20 / 40; 1.19x, 1.24x |
| clean | one-way | the caller | 0 / 20; 1.28x, 1.31x | 3840 / 3960; 1.81x, 1.74x | 40 / 60; 3.45x, 3.34x | 0 / 0; 1.62x, 1.67x |
| clean | one-way | both ends | **20** / 20; 1.28x, 1.14x | none; 1.80x, 0.96x | 100 / 5180; 3.46x, 3.32x | 0 / 40; 1.62x, 1.66x |
| lossy | two-way | the caller | 40 / 40; 1.20x, 1.24x | 3920 / 3960; 1.53x, 1.47x | 140 / 160; 2.11x, 2.05x | 60 / 60; 1.31x, 1.28x |
| lossy | two-way | both ends | 40 / 40; 1.22x, 1.10x | none; 1.57x, 0.60x | 120 / 140; 2.12x, 2.05x | 140 / 160; 1.30x, 1.33x |
| lossy | one-way | the caller | 20 / 40; 1.41x, 1.32x | 4000 / 4000; 1.81x, 1.73x | 80 / 140; 3.43x, 3.30x | 40 / 60; 1.65x, 1.66x |
| lossy | one-way | both ends | 40 / 40; 1.46x, 1.21x | none; 1.77x, 0.92x | 80 / 80; 3.42x, 3.30x | 80 / 140; 1.64x, 1.66x |

Roamlink delivered no late frame in these runs; each other system delivered some. The tuned ICE
(60 ms timeout, a check every 20 ms) and MPTCP are unencrypted, and MPTCP goes through a public
server. When both ends fail, the tuned ICE takes either about 120 ms or about 5 s from run to run.

The bold cell misses the median. With `--systems roamlink --runs 15` on clean links, every median was 0 and the bytes were at most
1.31x. The maximum was 0 ms for a failure at one end. For both ends it was 20 ms in one batch, and 120 ms in another, in which
the host stalled the emulator for 54 ms.

## The lab beside the simulator

`/usr/bin/python3 -m bench.lab.simulator_comparison_bench --runs 5` gives both the same two phones, links and failure. The median
gaps differ by at most one frame. The lab ran at a load average of 37.

| Scenario | Gap, median / max (ms): lab | simulator | On time: lab | simulator | Bytes: lab | simulator |
|---|---|---|---|---|---|---|
| Wi-Fi fails at one end | 0 / 0 | 0 / 0 | 1.000 | 1.000 | 1.17 | 1.16 |
| Wi-Fi fails at both ends | 0 / 60 | 0 / 0 | 1.000 | 1.000 | 1.03 | 1.01 |
| The same, symmetric NATs on LTE | 0 / 20 | 0 / 0 | 1.000 | 1.000 | 1.07 | 1.14 |
| The same, lossy links | 40 / 40 | 40 / 40 | 0.988 | 0.994 | 1.12 | 1.09 |
| The same, Wi-Fi 25 ms and LTE 35 ms | 60 / 60 | 40 / 60 | 0.995 | 0.999 | 1.19 | 1.18 |
| Mesh and one Wi-Fi fail | 80 / 80 | 60 / 60 | 0.992 | 0.996 | 1.25 | 1.22 |

## Random faults (simulated)

`roamlink-sim fuzz --seeds FIRST..LAST`; the target is no failing seed.

| Seeds | Failing | Checks and seeds | `gaps_beyond_clock_margin` |
|---|---|---|---|
| 1 to 100,000, used during development | 3 | `late_frame` 8731; `stray_media` 52217; `slow_resume` 95737 | 17 |
| 700,001 to 800,000, not used to tune the product | 8 | `slow_resume` 730607, 754246, 755966, 764142, 765653, 777740 (340 to 1,120 ms); `late_frame` 741812; `call_stuck` 799033 | 22 |

Other seeds that fail: `slow_resume` 428842, 446762, 455087 and 1000957; `slow_recovery` 422811, 490943 and 1005656; `call_stuck`
1000528; `early_close` 366412.

The checker excuses two things that P2 does not. The last column counts gaps on paths that are within the deadline but not within
the clock margin; for a phone with a crewmate, that margin includes the asymmetry of a gateway's uplink. And a path counts only
5 s after a silent NAT rebind, or after a link returns unannounced during a silence: a silent phone whose only link rebinds is
unreachable until its next proof. Both also apply to the peak's count of violations. These causes of failures are known:

- An error of the clock offset delivers a frame late, by 0.2 ms (8731) or 6.4 ms (741812), or drops timely frames on a slow
  path (1000528).
- A packet is in flight for 450 ms and reaches the address's next owner, while later packets to the same relay binding are
  answered over a faster link. Media stops 92 ms after the takeover, but 360 ms after that packet was sent (52217).
- After both of its relays fail, a silent call takes seconds to find the third. If a link outage starts first, the hold still counts
  from the last answer, and can end early: after an outage of 28.8 s (366412).

The others are not diagnosed. `new_handshake` orders connection ids by arrival, so it can report a false violation when a paused relay
delivers a packet from before a phone's restart.

## An idle phone's radios (lab)

`/usr/bin/python3 -m bench.lab.idle_radio_bench --duration-s 120`, one run. A silent call renews its
leases every 4 s, so a radio with a 10 s inactivity timer never sleeps during one.

| Silent calls | Link | Packets per minute | Bursts per minute | Sent bit/s | Radio on, 10 s tail |
|---|---|---|---|---|---|
| 0 | wlan0 | 19.0 | 3.0 | 96 | 45% |
| 0 | lte0 | 18.0 | 3.0 | 74 | 45% |
| 1 | wlan0 | 103.0 | 21.5 | 406 | 100% |
| 1 | lte0 | 60.5 | 15.5 | 252 | 100% |
| 6 | wlan0 | 308.5 | 10.5 | 1072 | 100% |
| 6 | lte0 | 63.0 | 15.0 | 273 | 99% |

## Mouth-to-ear delay (lab)

```sh
/usr/bin/python3 -m bench.audio.mouth_to_ear_bench
```

A click track passes through ALSA, virtual PulseAudio cards and Opus, on the lossy links of
[lab.md](../docs/lab.md). Halfway, Wi-Fi fails silently at both ends, leaving relayed LTE. The delay of a
physical sound card is not included. Measured on 32 virtual cores at a load average of 16.

| Period | Clicks heard | Median of each round, ms | Maximum, ms | Target |
|---|---|---|---|---|
| On Wi-Fi | 41 of 42 | 117.0 to 126.5 | 126.5 | 150 |
| From the failure | 47 of 48 | 126.5 to 137.0 | 137.0 | 150 |

## Protocol cost per frame (no sockets)

`build/bench/endpoint/endpoint_bench`, three runs on an idle virtual machine with 32 AMD EPYC cores. A
dispatcher has a call with each of its peers over two links, and one call in ten talks (at least one).
Each phone's recorded input is replayed to it alone. The cost is the time of all ends per delivered
80-byte frame, with feedback and the checks of silent calls, and without system calls. The cipher is
libsodium's ChaCha20-Poly1305, which sealed and opened one such packet in 0.99 to 1.28 µs in the same runs.

| Calls | One-way delay, ms | Packets per frame | The dispatcher's part, µs | All ends over the cipher |
|---|---|---|---|---|
| 1 | 10 | 1.54 | 1.91, 2.19, 1.56 | 3.2, 3.0, 2.9 |
| 20 | 10 | 1.77 | 1.79, 1.75, 1.66 | 3.6, 3.6, 3.4 |
| 200 | 10 | 1.74 | 2.13, 1.88, 1.70 | 4.1, 3.8, 3.5 |
| 2,000 | 10 | 1.75 | 2.07, 2.54, 2.11 | 3.8, 4.4, 4.0 |
| 1 | 55 | 1.42 | 1.46, 1.46, 1.84 | 2.9, 2.9, 3.1 |
| 20 | 55 | 1.64 | 1.86, 1.74, 1.66 | 3.8, 3.1, 3.3 |
| 200 | 55 | 1.62 | 1.66, 1.77, 1.71 | 3.4, 3.2, 3.5 |
| 2,000 | 55 | 1.65 | 2.32, 2.26, 2.07 | 4.2, 4.1, 3.8 |

**The target of at most twice the cipher's cost is missed in every case.** Each frame takes 1.4 to 1.8
packets, and a packet costs 1.9 to 2.6 times the cipher. Outside the cipher, no function has more than 2% of
the instructions; journal/frame-cost.md has the profile.

Instructions per frame do not grow with the calls: callgrind counts 26,500, 26,300 and 26,600 with 20, 200
and 2,000. The dispatcher's time grows by 20 to 30% from 20 to 2,000 calls, probably through cache misses.

## Cost of each interface (real sockets)

```sh
/usr/bin/python3 -m bench.bindings.overhead_bench
```

2,500 frames and five 500 MB files per interface, on loopback, on 32 virtual AMD EPYC cores at a load
average of 20 to 40. Every frame arrived. The targets are at most 1 ms added to the C++ API's p99, and at
least 0.90 of its goodput. The CLI's delay includes both hops to the bridges and the script that measures it.

| Interface | p50, ms | p99, ms | Added p99, ms | Goodput, Mbit/s (range) | Ratio |
|---|---|---|---|---|---|
| C++ | 0.41 | 0.91 | | 2,636 (2,208 to 2,691) | |
| C | 0.40 | 1.64 | 0.73 | 2,524 (1,424 to 2,800) | 0.96 |
| Python | 0.53 | 2.13 | 1.23, missed | 2,455 (1,531 to 2,625) | 0.93 |
| CLI | 0.71 | 1.40 | 0.49 | 2,478 (2,267 to 2,509) | 0.94 |

On the idle machine, the three added at most 0.26 ms and had ratios of 1.00 to 1.02.
journal/interface-overhead.md has all runs.

## A flood without keys (lab)

```sh
/usr/bin/python3 -m bench.lab.flood_bench
```

Each of three servers gets random datagrams of every message type on its three UDP ports, and 200 TCP
connections that stall or send garbage. The flood starts in the server's own namespace, so it costs CPU
time but fills no link. Meanwhile a relayed call runs, a phone changes networks 20 times, and a new phone
starts and calls. Measured on 32 virtual cores at a load average of about 20.

| Datagrams per second and server | Audio gap, ms | Slowest update, ms | New phone's start to audio, ms | Growth of a server's memory, MB |
|---|---|---|---|---|
| 3 | 0 | 93 | 1,858 | 0.7 |
| 100,000 | 0 | 105 | 1,706 | 2.9 |
| 400,000 | 0 | 94 | 1,733 | 4.6 |
| 2,360,000 | 0 | 104 | 1,747 | 27.5 |

## The relay beside coturn (real sockets)

`/usr/bin/python3 -m bench.relay.coturn_comparison_bench` offers 120-byte packets on 4,000 flows over veth
to each relay in turn, three times for 3 s, on an idle virtual machine with 32 AMD EPYC cores. A relay and
the kernel thread that receives for it share one core, and both count as its CPU time. coturn 4.6.1 uses
channels with no authentication. XDP is [`--relay-xdp`](../docs/relay.md#xdp), without zero-copy.

| Offered packets/s | coturn, thousands per CPU second | Sockets | XDP | Sockets over coturn | XDP over coturn |
|---|---|---|---|---|---|
| 50,000 | 76, 72, 76 | 99, 83, 96 | 190, 185, 170 | 1.30, 1.15, 1.26 | 2.49, 2.56, 2.24 |
| 100,000 | 104, 99, 94 | 121, 113, 116 | 280, 197, 219 | 1.16, 1.13, 1.24 | 2.68, 1.98, 2.34 |
| 200,000 | 58, 49, 89 (overloaded) | 111, 116, 171 (overloaded) | 216, 257, 251 | 1.90, 2.36, 1.92 | 3.69, 5.22, 2.81 |
| 300,000, which overloads all | 33, 38, 69 | 52, 76, 106 | 120, 195, 300 | 1.54, 1.98, 1.54 | 3.59, 5.07, 4.36 |

XDP meets the target of twice coturn, except for one run at 1.98. It delivers 200,000 packets/s on one core
at a median delay of 1.1 ms, and coturn saturates at about 100,000. **The default socket path misses the
target**; the kernel's UDP stack takes about two thirds of its time. In overload, receiving takes the core from
forwarding.

| Threads and cores | Sockets: delivered of 100,000 packets/s per thread, in thousands | Delay p99, worst run | XDP: delivered of 200,000 per thread | Delay p99, worst run |
|---|---|---|---|---|
| 1 | 100, 100, 100 | 48 ms | 200, 200, 199 | 3 ms |
| 2 | 199, 199, 199 | 38 ms | 393, 394, 391 | 69 ms |
| 4 | 397, 396, 397 | 22 ms | 731, 696, 768 | 89 ms |

These rates keep the cores 74 to 99% busy.

## Crew gateways

Audio gaps in the lab, the range over both directions and two runs of
`/usr/bin/python3 -m pytest -rP tests/lab/test_gateway.py`:

| Failure | Gap in ms |
|---|---|
| The last uplink, with a standby over a mesh or Wi-Fi; also in a crew of seven | 0 to 20 |
| The gateway's process, with a second gateway | 0 to 60 |
| The gateway's uplink, with a second gateway | 0 to 20 |
| Two phones on a mesh move out of range | 40 to 80 |

Simulated: `roamlink-sim run scenarios/peak_crew_gateway.toml --scale 0.05 --runs 3`, and with
`--set gateway.uses_neighbors=false`. The phones without Wi-Fi find no other network.

| Metric | With gateways | Without |
|---|---|---|
| Audible streams, of those that a crewmate can carry within 80 ms | 264 of 353 | 0 of 327 |
| Their frames on time | 93% | 0% |
| `gateway_gap_ms`, median / p99 / maximum | 40 / 120 / 440 | 2,740 / 8,720 / 9,120 |
| Audible streams, of all with no path of their own | 265 of 3,944 | 0 of 3,916 |
| `audio_gap_ms` of the other streams, p99 / maximum | 80 / 160 | 80 / 240 |
| `on_time_ratio` | 0.987 | 0.988 |
| `check_bits_per_s` | 503 | 489 |

Nine in ten of the streams without a path are beyond any gateway: only 30% of crews have a mesh, and calls
within those crews keep their mesh path.

Gateways cost the other streams something in `peak_tower_failure`. They add about 5% of the Wi-Fi backhaul's
capacity in the two seconds in which it is fullest. At full scale, 405 of the 855 talking streams that a gateway can carry
stay audible (seed 1). At `--scale 0.2` over 16 seeds, the mean p99 of `audio_gap_ms` is 105 ms with gateways and 91 without,
with 3 violations of P2 against 1.

## Transfers

### Beside a call, and beside MPTCP (lab)

`/usr/bin/python3 -m bench.transfer.link_sharing_bench`: three runs per case at nice -10, on a 32-core
virtual machine with a load average of about 30. Unless stated, a phone uploads 50 MB over 20 and
10 Mbit/s links with 300 ms queues to a wired receiver. A run includes the start, and ends after 75 s at
the latest. Beside MPTCP, the voice is plain UDP on Wi-Fi, with no repair of losses.

Each cell gives the utilization (median / worst); the worst share of voice frames on time; and the
longest time without progress in ms.

| Case | Delay target (default) | Delivery rate | MPTCP with BBR |
|---|---|---|---|
| No loss | 0.92 / 0.91; 1.000; 180 | 0.93 / 0.93; 0.988; 209 | 0.92 / 0.92; 1.000; 250 |
| 1% loss (targets 0.85 and 0.99) | 0.91 / 0.91; 1.000; 218 | 0.92 / 0.91; 0.989; 235 | 0.89 / 0.87; 0.994; 705 |
| 1% loss, phone to phone | 0.87 / 0.86; 0.999; 229 | 0.90 / 0.90; 0.976; 281 |  |
| 5% loss | 0.87 / 0.86; 1.000; 280 | 0.88 / 0.88; 0.988; 402 | 0.85 / 0.84; 0.948; 671 |
| One 1 Mbit/s link, 1% loss | 0.91 / 0.91; 0.988; 206 | 0.91 / 0.90; 0.956; 251 | 0.94 / 0.94; 0.191; 803 |
| 20 Mbit/s falls to 2 | 0.93 / 0.92; 0.988; 280 | 0.94 / 0.94; 0.879; 471 | 0.94 / 0.94; 0.813; 555 |
| Wi-Fi fails silently (target 500 ms) | 0.90 / 0.90; 1.000; 147 | 0.91 / 0.91; 0.987; 127 | 0.87 / 0.87; 0.388; 986 |
| The same in a crew, on 2 and 1 Mbit/s | 0.31 / 0.30; 1.000; 367 | 0.70 / 0.69; 0.972; 352 | 0.91 / 0.89; 0.283; 806 |
| Beside TCP CUBIC on 10 Mbit/s | 0.14 / 0.09; 0.005; 943 | 0.01 / 0.00; 0.005; 1,019 | 0.39 / 0.39; 0.012; 890 |
| 600 ms satellite path | 0.79 / 0.78; -; 887 | 0.79 / 0.78; -; 1,061 | 0.77 / 0.76; -; 1,915 |
| Ten phones on one 5 Mbit/s uplink | 0.90 / 0.89; 1.000; 168 | 0.94 / 0.93; 0.970; 197 |  |

The ten phones add 24 ms (p99) to an eleventh phone's call; the target is 30 ms. A crew's files leave
most of a thin link to its calls. Beside CUBIC, files get about a third of what MPTCP gets, and CUBIC's
own queue ends the call. [transfers.md](../docs/transfers.md#sharing-links-with-calls) explains both.

### Both congestion controllers (simulated)

`build/bench/transfer/congestion_bench`, worst of eight seeds; it prints 27 cases. Each cell is the
utilization and the added voice delay at p99.

| Case | Delay target (default) | Delivery rate |
|---|---|---|
| Two links, 1% loss | 0.88, 11 ms | 0.90, 73 ms |
| The same, with calls to several peers | 0.77, 8 ms | 0.93, 38 ms |
| Phone to phone, with 4 ms of jitter per link | 0.79, 29 ms | 0.86, 156 ms |
| The first 4 s on one path with a 100 ms round trip | 0.26, 47 ms | 0.58, 156 ms |
| After a tenfold fall of the rate | 0.88, 14 ms | 0.99, 295 ms |
| Ten staggered senders on 5 Mbit/s | 0.91, 23 ms | 0.94, 300 ms |
| The smallest of these ten, as a share of the mean | 0.73 | 0.12 |
| Beside one CUBIC flow that starts later / earlier | 0.34 / 0.08 | 0.02 / 0.14 |

### Progress at the peak (simulated)

`roamlink-sim run scenarios/peak_tower_failure.toml --scale 0.1 --runs 6`: `file_stall_ms` is 232 at the
median, **1,122 at p99 and 3,000 at most, which misses 500**. A crew's transfer then sends three packets per
second, so each lost packet or dead path costs another timeout.

## Blocked UDP (lab)

`/usr/bin/python3 -m bench.platform.blocked_udp_bench`, five runs each, on a virtual machine with 32 cores and
a load average of 80 to 90. Median / maximum in ms. The target for the first row is 2,000.

| Time | TCP | Only TLS admitted |
|---|---|---|
| First start to registered | 625 / 642 | 647 / 664 |
| Audio gap when UDP becomes blocked on the only link | 700 / 720 | 800 / 820 |
| UDP unblocked to TCP closed | 2,237 / 2,387 | 2,282 / 2,299 |
| Audio gap on return to UDP | 0 / 0 | 0 / 0 |

## Cost of the simulator, and Endpoint memory (simulated)

`python3 -m bench.sim.scaling_bench` runs the tower failure, once per scale, on a virtual machine with 8
AMD EPYC cores. Eight copies of the smaller run fill the same cores.

| Phones | CPU-ms per phone | Events per phone | Resident memory per phone | Endpoint heap per phone | Per connection end (target: 16 KB) |
|---|---|---|---|---|---|
| 4,000 | 56.6 | 6,939 | 150 KB | 68.1 KB | 11.0 KB |
| 40,000 | 59.8 | 6,951 | 144 KB | 67.2 KB | 10.8 KB |

The full peak takes 327 s there, and 74 s and 5.8 GB on 32 cores. With 4,000 phones, the summaries of 1 and 7
threads are identical, and so are those of 3 and 32. One seed of `roamlink-sim fuzz` takes about 25 CPU-ms.

The heap per connection end includes a share of the rest of the Endpoint. In the variants of the peak, at
`--scale 0.0125`, it is 10.7 to 13.6 KB, and 15.1 KB in `peak_36_pairs`.

`python3 -m bench.sim.memory_bench` measures the Endpoint heap per phone after churn has drained:

| Churn | 15 minutes | 30 minutes | 60 minutes |
|---|---|---|---|
| Calls, address changes and server failures | 41.1 KB | 41.9 KB | 42.1 KB |
| The same with a file every 30 s | 43.3 KB | 46.1 KB | 49.7 KB |

Without files, the heap grows by 2% in the hour and then levels off: it is 43.1 KB after both two and four hours. Each
file adds about 2 KB at each end, since an Endpoint remembers a finished transfer for 7 days by default.

## The peak on real sockets

[load.md](../docs/load.md) says what is real and what is modelled. Times are in ms, and a bold cell misses the target.

### 40,000 phones on 75 machines

```sh
roamlink-load run scenarios/peak_tower_failure.toml --fleet-dir fleet --shard INDEX/45 --start-at TIME \
  --threads 6 --set populations.dispatcher.region_size=1 --report peak.svg
```

The phones have 126,000 sockets on 45 virtual machines of 8 cores, and each of the 30 servers has one of 4 cores.
The machines share hosts with other work, and their network is a tunnel in user space whose speed varies. The override
only lets the busiest dispatchers run in different shards. The server fault comes 0.5 s into the link failure; a
pause or a partition lasts 5 s. The partition separates one zone's ten servers from the other servers.

| Metric | Target | Server killed, seeds 1 to 3 | Server paused | Zone partitioned | `peak_wifi_failure`, server killed |
|---|---|---|---|---|---|
| `audio_gap_ms`, p99 | 100 | **260 to 280** | **200** | **240** | **280** |
| `audio_gap_ms`, maximum | 300 | **1,640 to 3,000** | **3,380** | **4,620** | **5,800** |
| `on_time_ratio` | 0.98 | **0.924 to 0.937** | **0.938** | **0.937** | **0.938** |
| `air_byte_ratio` | 1.6 | 1.21 to 1.22 | 1.22 | 1.21 | 1.22 |
| `check_link_share`, p99 | 0.15 | **0.45 to 0.47** | **0.46** | **0.46** | **0.16** |
| `reattach_ms`, p99 | 450 | **483 to 509** | **478** | 439 | |
| `registration_ms`, p99 | 300 | 230 to 240 | 232 | 266 | 224 |
| `call_setup_ms`, p99 | 600 | **1,610 to 2,356** | **1,629** | **1,665** | **902** |
| `redundancy_ms`, p99 | 2,000 | 1,003 to 1,013 | 1,007 | 394 | 485 |
| Violations of P2 (`slow_resume`) | 0 | **133 to 156** | **104** | **119** | **599** |
| Violations of P1 and P3 to P5 | 0 | 0 | 0 | 0 | 0 |
| `generator_lag_ms`, p99 / maximum | | 11 to 14 / 66 to 130 | 11 / 87 | 12 / 52 | 16 / 196 |
| `relay_transit_ms`, p50 / p99 (modelled: 2) | | 6.7 to 8.6 / 30 to 34 | 7.3 / 32 | 7.4 / 29 | 8.9 / 47 |
| Streams with a gap above 300 ms that coincides with a lag above 20 ms | | 39 of 79, 15 of 71, 79 of 99 | 24 of 45 | 37 of 79 | 296 of 353 |
| `clock_error_ms`, worst shard | | 2.1 to 3.3 | 3.0 | 2.7 | 3.2 |

**The voice targets and P2 are missed on these machines.** The generator's lag and the tunnel's delay are as large as
a frame's slack, so they account for some of the misses. A constant delay explains a small part: at
`--scale 0.2`, simulating a relay transit of 8 ms instead of 2 raises the gap's p99 from 80 to 100 ms and the call setup's
from 537 to 887, and lowers `on_time_ratio` from 0.980 to 0.975. The rest is not separated from the product's faults.
At most 0.003% of the datagrams between phones were lost in the real network.

The servers were not the limit. In the 10 s of the tower failure, they relayed 572,000 to 588,000 packets/s for calls,
and each used at most 0.49 cores and 33 MB.

### One machine, beside the simulator

`/usr/bin/python3 -m bench.load.real_socket_bench --scale SCALE --seed N` runs the tower failure in both programs, with
all 30 servers on the same machine. Each cell is real sockets, then simulated.

| Machine | Phones | Seed | Gap p99 | `on_time_ratio` | Reattach p99 | Call setup p99 | P2 violations | Lag p99 |
|---|---|---|---|---|---|---|---|---|
| 8 cores, idle, 7 threads | 1,000 | 1 | 80, 80 | 0.979, 0.981 | 370, 358 | 514, 507 | 0, 0 | 4.6 |
| | 1,000 | 2 | 120, 120 | 0.972, 0.974 | 398, 387 | 722, 643 | 0, 0 | 6.2 |
| | 1,000 | 3 | 100, 160 | 0.966, 0.978 | 363, 366 | 686, 681 | 1, 0 | 10.0 |
| 32 cores, load average 20 | 2,000 | 1 | 180, 80 | 0.974, 0.976 | 347, 345 | 564, 501 | 0, 0 | 4.3 |

These are the largest scales that the machines held. With 1,500 and 3,000 phones, the lag's p99 was 140 and 262 ms.

## The peak beside the baseline (simulated)

`/usr/bin/python3 -m bench.sim.baseline_bench` builds commit d6c43ce and runs the same scenario file in both
versions: the tower failure with 2,000 phones, seed 1. A gap of 10 s lasts until the observation ends.

| Metric | d6c43ce | 894d7ba | 894d7ba / d6c43ce |
|---|---|---|---|
| `audio_gap_ms`, p99 | 10,000 | 80 | 0.008 |
| `on_time_ratio` | 0.434 | 0.976 | 2.25 |
| `air_byte_ratio` | 1.41 | 1.22 | 0.86 |
| `check_link_share`, p99 | 1.31 | 0.43 | 0.33 |
| `reattach_ms`, p99 | 8,840 | 345 | 0.039 |
| `registration_ms`, p99 | 1,635 | 201 | 0.12 |
| Violations of P1, P2 | 52, 857 | 0, 0 | |

## The size of the pool (real sockets)

| Servers for 1,000 phones, one killed during the tower failure | Runs | `audio_gap_ms`, p99 | `reattach_ms`, p99 |
|---|---|---|---|
| 3, the minimum that tolerates a crash | 3 | 160 to 320 | 601 to 686 |
| 6 | 1 | 120 | 479 |
| 30 | 3 | 80 to 120 | 363 to 398 |
