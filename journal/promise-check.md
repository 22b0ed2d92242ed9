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
