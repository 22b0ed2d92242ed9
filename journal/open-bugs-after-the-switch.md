# What is fixed and open after the switch of the call core

Each bug has a file `bug-ID-*.md`, or shares one with bugs of the same cause. The README's known issues list the open ones.

## Fixed

| Area | Rank A | Ranks B and C |
|---|---|---|
| Calls and paths | calls9-1, -2, -5, -8; history9-8; groups9-4; core10-2, -3, -5, -6, -8; ops10-1, -7 | calls9-3, -4, -6, -7, -9, -10; history9-1 to -7; groups9-2, -3, -5, -6, -7, -9, -10; field2-6, -12; switch-1, -3; core10-9; ops10-6; ops9-6 |
| Load | load9-1, -3, -5 | load9-2, -6, -7 |
| Transfer store | store9-1, -2, -3, -9, -10, -12, -15, -22; ops9-1, -4; clients10-2; most of limit-13 and limit-14 | store9-4 to -7, -11, -13, -14, -16 |
| Registry and fleet | ops9-2, -3; ops10-2, -4 | ops9-5; ops10-3 |
| Audio and bindings | clients9-1, -2, -3, -10; field2-1 to -4; clients10-1, -3 | The other findings of clients9; field2-7 to -11, -13, -14; clients7-1 |

The README names what remains of calls9-8, core10-2, core10-6, history9-2, ops9-2 and limit-13.

Independent tests of these fixes found 13 bugs in them: fix30-1 to -4, fix31-1 to -5 and fix32-1 to -4. Ten are fixed. fix30-3 has an upgrade step, and fix30-4 and fix32-4 are open.

## Tried and not fixed

load9-4, load9-8, groups9-8, switch-4 (2c3a95d8 and its revert), core10-1, core10-4, fix32-4.

## Not reached

- Rank A without a script: peak-7, clock-1, clock-2, limit-12, -16, -23, -24, -25, known-11, ops4-9, ops7-4a, registry-1.
- peak-6, switch-5, switch-7, groups9-1, core10-10, core10-11, and the rank C rows of the README.
- The known issues whose tests passed in one run on the new core keep their marks until they have run repeatedly: groups-19, known-10, ops6-6, fix19-6, fix8-3, fix6-5, storm-8, checks-3.
- core5-8 is still open. The switch had removed its mark, but its test failed in two of three full runs, so it is the release's expected failure again.
- store9-17's case passed once, with no fix aimed at it.

## Not checked

- No independent test has tried the later fixes: the leases of relays and gateways, address families, the limit on a receiver's senders, link contention, and the fixes of fix30 to fix32.
- The earlier bugs' cases were repeated only for files and the registry.
- Several new unit tests were not run against the code without their fix; their bugs' cases on the real programs were.
- Three changes each made small peaks slightly worse on a few seeds, which may be chance: link contention, the leases of relays, and the selection of address families. Their entries have the figures.
- `ThinLinkTest.EmergencyCallDrainsItsOwnQueue` passes on its seed, but on only about half of all seeds (v2-7).
- `test_run_on_two_machines_continues_after_one_restarts` failed once on a busy machine, because a file beside calls crawled (v2-8). A noisy path now keeps 150 kB/s.
