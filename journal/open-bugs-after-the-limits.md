# What is fixed and open after the work on the listed limits

This continues [open-bugs-after-the-switch.md](open-bugs-after-the-switch.md). The README's known issues list every open bug.

| State | Rank A | Ranks B and C |
|---|---|---|
| Fixed | limit-12, ops4-9, the rest of ops9-2, ops11-1, -2, -5, core11-2, clients11-1, fix33-1 | clients10-4, store9-8, -20, -21, ops11-3, core11-3, clients11-2 to -5, playout-2, fix33-3, switch-9, the rest of core10-8 |
| Narrowed | limit-16, -23, -24, -25, ops11-4 | clients11-6, known-5 ([moving-crew.md](moving-crew.md)) |
| Tried and not fixed | known-11, limit-13; registry-1 and ops7-4a on paper only | switch-10, core11-1, core11-4 |
| Not reached | clock-1, clock-2, peak-7, core11-5, core11-6, the rests of calls9-8 and core10-2 | switch-11, fix33-2, fix33-4, fix33-5, and the other rows of the README |

## Finished fixes that the seed gate rejects

Its exact counts reject a rise of one seed, which may be chance. It needs a comparison that tells a regression from chance, with an independent review.

| Bug | Commit | Rows |
|---|---|---|
| core11-1, core11-4 | b8134682 | Two rise by one |
| switch-10 | 67013e70 | One rises by one, and one falls by two |
| More of limit-24 | 3295a2d1 | An earlier version failed two; this one has not run |

## The check of the promises

An independent test recorded clients' requests and answers in 11 runs with 248 faults, before these fixes. P1 (33 takeovers), P3 (664 files, 310 streams), P4 (11,441 lookups) and the order and deadlines of 599,417 frames held.
Two of 1,428 failovers had gaps of 380 and 900 ms, and eleven resumptions after outages took 1 to 6 s. In 16 runs of upgrades from release 0.4.0 and rollbacks, with kills and power losses, none of about 2,200 files was lost or doubled.

## Not checked

- No independent test has tried the rules for a moving crew, switch-9, core10-8, core11-2, core11-3, ops11-3, fix33-1, fix33-3, or the last four changes of the check of revocations.
- The tests of the rules for a moving crew were not run without those rules. The rules on proofs, lease probes and retransmissions have no test of their own.
- Without a test: the rest of ops11-4, and two cases of limit-16 (an unfinished file restarts from 0, and the cancellation of a forgotten delivery reports `cancelled`).
- About 20 known issues passed their tests in both full runs, and keep their marks.

## Leads

- A completion is reported without a comparison if the source is missing or unreadable after the sender's restart, or if the receiver's record has no hash.
- A step of every server's wall clock costs some streams about 80 ms.
- Seen once each: 3.5 s of silence when a pool of one server restarted 2 s after a NAT rebind; 13.6 s for a call behind a TCP-only gateway after all servers restarted; a gap of 1,260 ms when such a gateway's address changed.
- A group's `sequence` jumps after a member rejoins. An audio session that never reads keeps the buffers of closed calls.
- A call through the pool to a phone of release 0.4.0 ends with `peer_unreachable`, not `unsupported_version`. No package has the changelog that operations.md links to.
- `MapConfirmation` ignores a server's request to retry later, and its load in a tower failure after a revocation is not measured: the simulator stays at epoch 1.
- With 3.55 to 3.75 MB for its state, a receiver reports a full disk while the database's copy keeps 350 to 550 KiB.
