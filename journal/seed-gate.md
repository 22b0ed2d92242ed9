# The seed gate

## Problem

`tests/sim/known_failures.txt` accepted named checks in 14 of 750 fuzz seeds, and required the others to pass. That tested luck:
changing only the clocks repaired 10 seeds and broke 16, and a gain from 0.866 to 0.894 on time was undone because other seeds
failed afterwards (peak-1). The list also grew, once its rule had changed from "add none" to "may add". One late frame (seed 3100763) was
accepted as an expected failure elsewhere.

Since known-1, the fuzzer had also announced every clock step to the phone, which hid the late frames of seeds 1411120 and 4410445.

## Options

| Option | Result |
|---|---|
| Keep the list, and regenerate it after each change | Accepts any regression that its author lists |
| One total per range | A rare check, such as `call_stuck` (20 of 1,133), disappears in the variation of the common ones (88) |
| Ceilings with a statistical margin | Not built. It would pass neutral changes, and also small regressions |
| A ceiling per range and check, at exactly the count of 135b294, on the original seeds and on eleven times as many | Chosen |

The added seeds directly follow the original ones, and were fixed before they were run. The exception is
`relays_at_different_distances`, whose original seeds are scattered below 1,000. The three seeds of `test_simulator_seeds.py` joined the
original seeds of `field`.

The gate is a Python program around `roamlink-sim run`, not a GoogleTest, so that it can measure any release's binary. A process per
seed costs about 20 ms more CPU time than `fuzz` in one process, but a crash names its seed, and the printed command is the one that ran. On 8,250
seeds both gave the same checks. A count spans shards, so CTest's shards only save results and two further tests compare them.

A copy of the ceilings in a second file would be raised together with the first. The gate compares with the git history instead.

Hidden steps are a variant of any seed, not a new range of seed numbers: every number already has a workload. Only about one scenario in
eight has a step, so the variant adds one to the others, after all other draws. 135b294 ran these scenarios through `--generator`.

## The counts of 135b294

| Range | Original seeds failing | All seeds failing | Safety violations |
|---|---|---|---|
| `basic` | 1 of 500 | 60 of 5,500 | |
| `guests` | 2 of 100 | 27 of 1,100 | |
| `field` | 12 of 103 | 146 of 1,133 | `late_frame`: 3100763. `slow_recovery`: 3000100, 3000388, 3000428, 3000658, 3000782, 3001103, 3001123 |
| `groups` | 2 of 50 | 14 of 550 | |
| `crowded_tower_return` | 0 of 3 | 0 of 33 | |
| `relays_at_different_distances` | 0 of 10 | 0 of 110 | |
| `carrier_rebinds_crew` | 3 of 6 | 24 of 66 | |
| `hidden_clock_steps` | 2 of 2 | 43 of 1,002 | `late_frame`: 1411120, 4410445. `slow_recovery`: 3000100 |

So 135b294 itself fails the gate. `slow_recovery` belongs to P5, and therefore had no ceiling at first.

**Correction.** That made the gate demand more than its rule, which gives every check but those of safety the release's count. `slow_recovery`
is a time bound: the simulator's manual of 135b294 lists it under continuity, with `slow_resume`. It was noticed only when no change of the old call
core could reach 0 ([recovery-rules.md](recovery-rules.md)). It now has the counts above as ceilings: 7 and 1 on all seeds, and 0 on the original seeds, as
in the old list. The comparison with the git history skips exactly the one earlier version of the file. P5's `early_close` remains a safety check.

The mean `reattach_ms` of `carrier_rebinds_crew` had a limit of 123 ms on six seeds, where it is 117.31. On 66 seeds it is 125.63, so that limit
had passed by luck too. The six keep it, and the 66 have their own mean as the limit. The case's violations had not been checked.

## What remains of luck

Exact ceilings do not pass a neutral change. Starting the talk 3 ms later (`--set voice.start_s=5.003`) on 135b294 leaves the number of failing
seeds of the first four ranges at 247, and yet puts 10 of their 25 rows above the ceiling: for example `slow_resume` in `groups` 18 against 12, and
2 against 1 in the original seeds of `basic`. It also removes the late frame and changes `slow_recovery` from 7 to 3. A change of timing
therefore passes only with a gain well beyond this variation, and one repaired seed proves nothing.

## Independent check with planted regressions

Sixteen regressions were planted, one at a time, in 9d0fbe80, whose product is that of 135b294. Each ran the 774 original seeds.
"List" applies the rules of the old seed tests to those runs, and counts the seeds that they reject; without a regression the runs
reproduce the seeds of `known_failures.txt` exactly. "Gate" counts the rows above their ceiling, beyond those that 135b294 fails.

| Regression | List | Gate | Example |
|---|---|---|---|
| Frames expire 5 ms later | 4 | 3 | `late_frame` in `basic` |
| Leases expire 200 ms later | 2 | 3 | `media_without_lease` in `groups` |
| Unanswered media may last 40 ms longer | 1 | **0** | See below |
| Unanswered media may last 300 ms longer | 0 | 0 | |
| One frame in 512 can be delivered twice | 73 | 6 | `duplicate_or_reordered_frame` |
| Some file writes omit their last byte | 196 | 18 | `acknowledged_bytes_missing` |
| One server of three is a quorum | 45 | 7 | `update_not_visible` |
| Servers vote before `fsync` | 13 | 5 | `update_not_visible` in `field` |
| Failover after 160 ms, not 60 | 4 | 3 | `slow_resume` in `field`, 6 against 5 |
| No frame is sent again | 4 | 2 | `unexplained_loss` in `field`, 8 against 7 |
| No copies on fallback paths after a failure | 5 | 3 | `slow_resume` in `guests`, 3 against 2 |
| The search for a voice path starts after 200 ms, not 100 | 9 | 3 | `unexplained_loss` in `field`, 10 against 7 |
| Bindings hedge after 250 ms, not 100 | 3 | 2 | `registry_stuck` in `field` |
| A group's trial of a relay lasts 40 ms, not 400 | 1 | 1 | `slow_resume` in `groups`, 2 against 1 |
| A crew member query follows a failure after 245 ms, not 45 | 0 | 0 | Also 0 on all seeds of `guests` and `field` |
| A group redials after 4 s, not 250 ms | 0 | 0 | Also 0 on all seeds of `groups` |

Both detect twelve, and neither detects three. The list alone detects the 40 ms on the original seeds, and not by a check of leases:
`transfer_stuck` moves from seed 3101434 to 3000021, and the count stays 1. A count cannot see such an exchange. Seed 3101434 was an expected
failure outside the list, so joining it to the original seeds gave the first 100 seeds of `field` that allowance. On all seeds of `field`
the gate does see this regression, equally by luck: `slow_recovery` 8 against 7. Neither kind of test guards the limit on unanswered media.

That limit needs a directed test. `UnansweredMediaTest` gives an address to another host during voice, group voice and files, on direct and relayed paths
of three delays, and uses no part of the call core. It detects the 40 ms in 46 of its 63 cases and the 300 ms in 57; in the others, another rule stops
the media first, or no packet is due in those 40 ms. `ConnectionLeaseTest`, which the check above did not run, detects them in 4 and 6 of its 12 cases.

Every ceiling equals the count of 135b294; those of the first four ranges were counted again with `fuzz --list-failures`, without the gate's runner.
A missing shard and a crash already failed the gate. These passed it, and now fail:

- Saved results of another binary, case file or `--set`. Each file now has a hash of these inputs.
- A raised ceiling in an export or a shallow clone. `release_ranges.toml` now bounds the ranges, in addition to the history. A ceiling that was
  lowered later can still return to the release's count there.
- A generator that failed after printing its scenario, and a UBSan report after the summary of a seed with violations.

## Fresh seeds in earlier releases

Release 0.3.0: `roamlink-sim fuzz --seeds FIRST..LAST --list-failures`.

| Scenarios | Seeds | Failing | With 0.2.0 |
|---|---|---|---|
| Basic | 700001..710000 | 63 of 10,000 | 94 |
| With four more phones on unusual networks | 1100000..1101999 | 34 of 2,000 | 60 |
| Slow uplinks, policers, shared links and distant servers | 3100000..3101999 | 290 of 2,000 | 325 |
| Group calls | 4100000..4100499 | 19 of 500 | 22 |

Most fail `slow_resume`, `impaired_audio` or `unexplained_loss`. The other failures, nearly all in the third row, are `call_stuck`
(54 seeds), `slow_recovery` (13), `late_frame` (1) and `transfer_stuck` (3). No seed violated P1, P3 or P4.

These seeds announce each clock step to the phone. With hidden steps, 43 of the 1,002 seeds of the
[seed gate](../docs/simulator.md#the-seed-gate)'s range `hidden_clock_steps` fail. Two of them, which were selected for it, have late frames beyond
P2's bounds; the target is none. Within those bounds, the gate's 9,494 runs deliver 2 late frames after a hidden step and 1 on an asymmetric path.
