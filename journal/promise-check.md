# Checking the promises on several machines

## Problem

The promise check ran in one lab, on one kernel. A kill there keeps unsynced writes, so P3 and P4
had never met a power loss, and no packet had crossed a real network. A power loss also ends the
recorder, which held the whole history in memory.

## Options

| Question | Option | Result |
|---|---|---|
| Who injects faults? | One controller that commands the other machines | Not built. It needs a command channel, which fails with the machine. |
| | Each machine derives the whole schedule from the seed | Chosen. It also makes a finding repeatable: seed 232 gave its gaps at 239.1 s and 573.1 s on two builds. |
| Where is the history? | In memory, saved at the end | Lost with the power. |
| | One unbuffered line per event | Chosen. About 1 MB per minute compressed; checking 20 minutes takes 35 s. |
| How do labs meet? | Phones on the machines' own interfaces | Not built. It has no NATs, link faults or address takeovers. |
| | A VXLAN device per pair of machines, as a port of the link emulator | Chosen. The emulator needed no change. |
| Whose clock? | The machines' wall clocks | They agree within tens of milliseconds, which is too coarse for a 110 ms deadline. |
| | The lowest-RTT probe of each 10 s to machine 0 | Chosen. The error bound between two machines was 2.1 to 2.3 ms. |

To learn whether the power loss really dropped data, one run disabled `fsync` with `libeatmydata`.
Five power losses in 100 s gave 405 violations of P3 and one of P4. The unmodified programs had none
in 300 s with ten.

## The rule for gaps

The first rule judged a gap only if the surviving link had had no fault for 6 s. P2 has no such
condition, and it hid a real defect. Without it, in three runs of 900 to 1,150 s each:

| Build | Faults that left a stream a path | Gaps over 300 ms | Main cause |
|---|---|---|---|
| Before | 9,990 | 34 | The standby's NAT had changed in the previous 3 s, and the phone learned of it only from its next proof |
| With spare links polled as soon as frames are overdue | 8,257 | 9 | Two of three servers were down |

## Impaired spans and needless loss

The longest gap passed a history with four frames in five missing. Two rules replaced it. Seeds 920
and 921, 240 s each, commit 894d7ba, on a machine that ran builds meanwhile:

| Build | `p2.gap` (span over 300 ms) | `p2.needless_loss` | `stalled` |
|---|---|---|---|
| As released | 101 | 199 | 2 and 28 |
| `thins_frames = false` | 1 | 2 | 0 |

So frame skipping causes nearly all of them, and the rules are quiet without it. The lab's links also
lose up to 1% at random, and two such losses nine frames apart would make a span that no sender can
avoid. A tolerated loss ratio would hide skipping of the same ratio, so the emulator reports when it
dropped packets instead.

A relay's pause was credited whole, so a pause that began with the last stray packet excused a flow
of 1.5 s. Only the overlap counts now.

## Wrong guesses

- A stall was first the sum of the run-queue waits of a program's threads. On a loaded machine that
  reached 200 ms, and excused gaps whose cause was the NAT change. It is now the longest wait of one
  thread.
- Stray media for 356 ms looked like a violation of P1. The relay had been paused, and the sender had
  stopped in time. A pause of that relay now counts as time in flight. A second case, 464 ms with no
  pause, was real.
- A 30 kB file seemed absent from the receiver's disk for 80 s. It had arrived during a scan that
  began 44 ms before its `send`, and the merge skipped that scan, the only one that listed it.

## Results before rate control and relay routes

Both columns are of commit c0025e3 (wire version 1), with real programs on emulated links. The virtual machines have 1 to 4 cores, and
their speeds can differ by a factor of 2.

| | 7 machines, `--seed 25 --duration 1800 --fault-interval 3` | One lab, `--duration 300`, seeds 900 to 909 |
|---|---|---|
| Faults | 603 of links; 185 kills, 97 with an old or empty disk; 82 pauses; 129 cut-offs and partitions; 39 power losses of a machine, 4 times of all servers | 1,225 of links; 283 kills, 153 with an old or empty disk; 124 pauses; 193 cut-offs and partitions |
| P1 | No violation in 64 address takeovers | No violation in 84 |
| P2, frames | None of 651,658 late, repeated or reordered; no new handshake. Clock error 2.4 ms. | None of 1,209,217; no new handshake |
| P2, gaps | **1 over 300 ms** in 3,940 faults that left a stream a path: 980 ms, with two servers down | **3 over 300 ms** in 7,186: 320 and 480 ms with a server down, 360 ms after a NAT rebind |
| P3 | No violation in 2,097 files, 3.6 GB | No violation in 1,901 files, 3.3 GB |
| P4 | No violation in 46,127 answers; the slowest with a quorum took 417 ms | No violation in 24,980; 437 ms |
| P5 | No violation in 194 outages, 11 of over 29 s; audio resumed within 1,000 ms | No violation in 306 outages, 17 of over 29 s; within 640 ms |

On commit 89bbe10, which has later changes to the relay, the clock offset and gateways, lab seeds 910 to 919 gave **2 gaps over 300 ms** in 7,173
faults: 340 and 440 ms, when a network and a server failed just after a pause of all servers. No other rule was violated, in 80
takeovers, 1,193,437 frames, 1,821 files, 23,111 answers and 363 outages.

Those runs judged only the longest gap. By impaired span, commit 894d7ba misses P2 often, because it skips frames: lab seeds 920 and 921
(`--duration 240`, on a busy machine) gave **101 violations of `p2.gap` and 199 of `p2.needless_loss`**, with 2 and 28 more `stalled`.

With `fsync` disabled through `libeatmydata`, a run with power losses violates `p3.on_disk`, `p3.content`,
`p3.exactly_once`, `p3.resume`, `p3.data_lost` and `p4.refusal_is_not_not_found`.

## Results with rate control and relay routes

One lab per seed, on a machine of 32 cores that ran other work. No other rule was violated.

| Commit | Seeds and duration | Load average | Faults that left a stream a path | Longest impaired span | `p2.needless_loss` |
|---|---|---|---|---|---|
| 5a571f8 | 930, 300 s | 42 to 85 | 639 | 220 ms | 5 |
| 5fd68ba | 931 and 932, 360 s | 4 to 30 | 1,914 | 300 ms | 2 |
| 689034c | The same, after a change to pairing | 17 to 50 | 1,908 | 260 ms | 1, and 1 `stalled` |

| Seed and time | Loss | Evidence |
|---|---|---|
| 930 at 63.0 and 64.8 s | The first frame of a pair, on LTE | The preceding delay rose from 73 to 86 ms, and programs waited 16 to 23 ms for a CPU. Probably the machine, with pairing's smaller slack. |
| 930 at 121.5 s | Three frames in each of two streams to one phone, 0.5 s after its Wi-Fi returned | It waited 21 ms for a CPU, and both streams moved to Wi-Fi just then. Undecided. |
| 930 at 82.5 s | One frame, 30 ms after the call connected | No wait above 6 ms. The product. |
| 931 at 215.0 s | The first frame of a talkspurt, 3.4 s after all servers were cut off | No wait. The next four frames arrived together. The product. |
| 931 at 327.0 s | Two frames of a new call, 0.55 s after Wi-Fi failed silently, and 0.9 s after the other phone's LTE returned | No wait above 2 ms. The product. |
| 931 at 200.2 s, on 689034c | One frame, `stalled` | The receiver waited 72 ms for a CPU. The machine. |
| 932 at 31.3 s, on 689034c | Three frames, 3.2 s after the receiver's Wi-Fi uplink failed | The delay then changed from 16 to 31 ms, so the sender changed its path. Waits of 15 ms do not explain it. Probably the product. |

The two findings of seed 931 on 5fd68ba did not recur on 689034c. That does not show that their causes are fixed.
