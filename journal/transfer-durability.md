# Durable transfers

## Problem

An acknowledged byte must survive a kill or a power loss of either end at any instant, a file must be
delivered once, and no disk operation may delay a voice frame.

## Storage interface

| Option | Result |
|---|---|
| An asynchronous interface with operations such as "commit" and "publish", implemented for POSIX and again for the simulator | Rejected on paper. The crash tests would test the second implementation. |
| Blocking logic over a 13-method file system, run as tasks on one worker | Chosen. The same `PartialFile` and `RecordFile` run on both disks, and FIFO order makes locks unnecessary. |

## Content hash

| Option | Result |
|---|---|
| Hash the whole source before the offer | Rejected on paper. It reads every file twice, delays the first byte, and cannot cover a stream. |
| BLAKE2b or SHA-256 from libsodium | Rejected on paper. At 2.5 and 3.7 µs per 1,200 bytes, each costs more than the cipher (2.1 µs). The sender is authenticated and may send any content, so collision resistance protects nothing. |
| XXH3-128 while reading, and both ends hash the prefix again on resumption | Chosen. 3% of the CPU time at each end. |

Size and modification time miss a writer that restores the time. The status change time catches it,
but also changes on `chmod` and rename, so it only triggers a second pass over the source.

## Sending twice

The first plan deleted the sender's record on completion. A `send` of several files that is killed
and repeated would then deliver the finished ones again. The record now stays until the application
confirms it, and `send` confirms only when all of its files are complete.

## Crash points

`CrashPointTest` halts one end before each of its disk operations in turn, with a kill, a power loss
(six ways to keep, drop or tear unsynced changes), and a kill followed by a power loss. The last kind
found the one bug: a process killed between `mkdir` and the parent's `fsync` left a directory that
its successor took as durable. Ancestors are now synced once per start.

| Planted bug | Failing tests |
|---|---|
| No sync of the bytes | 41 |
| No sync of the record | 9 |
| No sync of the directory after the rename | 27 |
| No recovery of an interrupted rename | 3 |
| One record slot instead of two | 1 |
| The sender does not compare the prefix | 1 |
| No sync of loaded records | 0 at first; `RecordFileTest` was added and fails |

## Throughput

Of the CPU time on loopback, ChaCha20-Poly1305 takes 43% at the sender and 47% at the receiver, the
kernel 33% and 36%, and all of Roamlink's own code 11% and 13%. A faster cipher is the only large gain
left. Goodput was at first 0.5 Gbit/s on an overloaded machine: each
scheduling stall cut the rate, and it returned too slowly (see file-congestion-control.md).
