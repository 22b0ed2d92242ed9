# Changing the pool's membership

## Problem

Records must move between servers under load, while any server may crash or lose its disk. A lost
disk also loses the newest pool map, so a server can fall back to an epoch that it had refused.

## Options

| Option | Why not, or why |
|---|---|
| Hand each range over by itself, from two old replicas | It tolerates a dead server during the change, but needs state for each of up to 1,000 ranges and a way to agree that all are done. |
| Servers end the change among themselves | Only the operator can sign the final map. |
| A joint map; every server merges from every other; the operator signs the final map | Chosen. A handoff is a recovery under the joint map, so it adds almost no code. A dead server must be started or declared lost first. |

## What the model checker found

The first implementation passed its random fault schedules, membership changes included. Spin, on
`tests/registry/model/handoff.pml`, found two ways to lose an acknowledged update.

1. **One disk loss.** A joining server coordinates. An old home confirms, loses its disk, starts
   with the old map and recovers from the two old homes that still have that map too. It never asks
   the coordinator. Now only old homes coordinate under a joint map.
2. **One disk loss and one crash.** A leaving server coordinates, and acknowledges on the votes of
   two others before its own commit. One voter has lost its disk meanwhile, and merges from the
   coordinator only after that has crashed. In a fixed pool the coordinator's recovery restores the
   second copy, but this one is restored on a server that leaves. Under a joint map the quorum must
   now include the coordinator.

## Searches

One record and one update. A crash may lose the disk. Only one server at a time has an incomplete
merge; without that limit, no search of the correct rules ended within 100 s.

| Change | Flags | Crashes | States | Errors |
|---|---|---|---|---|
| A new server replaces a home | | 2 | 30.7 million | 0 |
| A home is removed | `-DFIRST_SERVERS=15` | 2 | 43.6 million | 0 |
| A home is declared lost | `-DFIRST_SERVERS=15 -DLOST=1` | 2 | 26.2 million | 0 |
| Two new servers replace two homes | `-DSERVER_COUNT=5 -DNEW_HOMES=28` | 1 | 71.3 million | 0 |

Removing any one of these rules gives an error: the old quorum, the new quorum, the epoch check,
the recovery, the wait for the handoff, and the two rules above.

Not modelled: a second joint map before the first is complete, and a joining server whose addition
is cancelled. The random schedules of `random_fault_test.cc` cover both.

## Telling the devices

A device first learned of a new map only from the reply to a request of its own. In 3 of 10 runs of
the membership fault test, one device of 2,000 sent nothing during the 9 s in which all three
servers of its map were replaced, and stayed in epoch 1 for good.

| Option | Why not, or why |
|---|---|
| A pause in the test | It was committed once and reverted: an operator who stops a server when the command succeeds has the same fault. |
| `pool remove` waits for one keepalive interval | Costs 25 s each time, and `--lost` cannot wait. |
| Servers track which devices have confirmed the map | A device that is off never confirms, so this needs a timeout too. |
| Three unacknowledged notices to each device that was heard recently, paced | Chosen. 0 of 20 runs failed. The registry's NAT mapping of an idle phone has expired, so the relay also asks every binding for a proof, whose answer has the epoch. |

## A new server that does not run yet

`pool add` signed the joint map at once, and the manual says to deploy the server afterwards. Until
then it was a dead member of every new quorum and of every recovery. One restart or crash of an old
server failed 4 of 6 lookups.

| Option | Why not, or why |
|---|---|
| Recover without a joining server that never answered | Fixes only the restart. A server that lost its disk cannot know whether the joining one has voted. |
| Count only the old quorum until the new server has merged | This is `WEAK_OLD_QUORUM_ONLY`, which loses updates in the model. |
| A pending state before joining | Chosen. It costs one more epoch, and the joint protocol is unchanged. |

A pending server recovers from the others although it holds no record. It so enters the joint epoch
as a voter, like a new home in the model with `-DFIRST_SERVERS=15`, and a crash of an old server just
then still leaves both quorums.
