# Replication without a leader

## Problem

The rules for updates, lookups and restarts were given. Three things were open: how to bring the
third replica up to date, how to know the age of a stale answer, and whether a read must write back.

## One change log for merges, anti-entropy and commits

Hash trees were the first idea. During a storm some update is always in flight, so every comparison
would descend to the leaves, and recovery would need a second mechanism. Instead each server keeps
its records in the order of their last change. A peer asks for the versions after its cursor, about
15 bytes each, and fetches what it lacks. A recovery is the same request from cursor 0, and a group
commit reads the same order. A disk that stalls therefore needs no queue.

## The age of a stale answer

The time since a record arrived understates its age: a forward can be delayed for ten seconds while
a newer version is acknowledged elsewhere. A completed anti-entropy round gives a true bound, since
the server then has everything that was acknowledged before the round began. The answer uses the
larger of the two ages.

The first version added the client's whole round trip to an age that was measured at the reply, and
so counted the server's 500 ms wait for a quorum twice. The age is now that at the request's arrival.

## Reads write back

Read repair in the background is not enough for the read at a device's start. Start A writes
generation 2 to one replica and dies. Start B reads 2 there, writes 3 to one replica and dies. Start
C reads 1 from the other two, and is acknowledged in generation 2, which the stray 3 later replaces.
So a read returns only a version that a quorum has on disk. It usually has, and then the read costs
nothing more.

## Planted bugs

Each rule was removed in turn. The random schedules (24 seeds) are much weaker than the scripted
ones: they found only the first two.

| Rule removed | Scripted test that failed | Random seeds that failed |
|---|---|---|
| No vote before recovery | `EmptyReplicaDoesNotAnswerFromDelayedOldUpdate` | 1 |
| A new generation at each start | `RestartedDeviceDoesNotReuseVersionOfUpdateInFlight` | 24 |
| The empty record before any content | `DeviceSendsNoContentBeforeItsGenerationIsAcknowledged` | 0 |
| Merges include what is not yet on disk | `MergeIncludesUpdateThatCoordinatorHasNotSynchronized` | 0 |
| Merge replies echo the request id | `ReplicaIgnoresMergeReplyForItsEarlierStart` | 0 |
| Request ids are random at each start | `CoordinatorIgnoresConfirmationForItsEarlierStartOrAnotherServer` | 0 |
| Reads write back | `AbandonedGenerationsDoNotOutrankLaterUpdate` | 0 |
| No vote before the commit | `ServersThatCannotWriteDoNotAcknowledge` | 0 |
| The age covers the last merge | `DelayedOldUpdateDoesNotLookRecent` | 0 |

## Two copies of one device

Two copies of a state directory that started together wrote identical empty claims, and both were
acknowledged for one version. A claim now holds 8 bytes of its start, a replica keeps the first that it
sees, and a vote against other content makes the device claim again. Updates follow the same rule. A
random first sequence number would need no server change, but only makes a collision rare.

The rule relies on a voter's memory. Two claims can both succeed if a voter loses its disk between them
and recovers the other claim; their updates then meet the same rule.

Storing those 8 bytes took the storm benchmark's log past its rewrite threshold, which cost 10 to 15% of
CPU per update. The disk now has the claim without them. After a restart it conflicts with both
claimants, and they claim the next generation.

Version ranges, message lengths, smaller datagrams and port probes still added about 3%. Prefetching the
hash tables' slots before decryption, and for a whole datagram or page, recovers that. Medians of five
concurrent storm runs on a loaded machine, in microseconds per update: 39.0 before these changes, 41.7
without the prefetches, 38.5 with them. Single runs ranged from 33 to 69.
