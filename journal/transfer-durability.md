# Durable transfers

## Problem

An acknowledged byte must survive a kill or a power loss of either end at any instant, a file must be
delivered once, and no disk operation may delay a voice frame.

## Storage interface

| Option | Result |
|---|---|
| An asynchronous interface with operations such as "commit" and "publish", implemented for POSIX and again for the simulator | Rejected on paper. The crash tests would test the second implementation. |
| Blocking logic over a 13-method file system, run as tasks in order | Chosen. The same `PartialFile` and `RecordFile` run on both disks, and the order within a transfer makes locks unnecessary. |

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

`send` first confirmed each file by itself. A kill in between left some records, and the repeated
command sent the others again: 1,170 files for 1,000.

| Option | Result |
|---|---|
| The receiver drops a file that it already has under that name | Rejected on paper. It sends every byte again, and a deliberate second copy is documented. |
| A marker that commits first, then the deletions | Rejected on paper. A kill during the deletions then duplicates all files. |
| An undo log, the deletions, then the log's deletion as the commit | Chosen. Only a kill between that and the exit makes copies. |

Two overlapping commands duplicated files in the same way, so the daemon holds a confirmation while
another command submits, and passes it to one that follows the same files.

## Reading back

The receiver hashed bytes on their way to the disk, so a partial file that another program truncated
got its name. Comparing the status change time between writes was rejected on paper: a foreign write
during one of ours is invisible. The file is now read back in 4 MiB tasks before the rename.
`throughput_bench`, 2 GB, three alternating runs at a load average of 24:

| | Before | After |
|---|---|---|
| Receiver, Gbit per CPU second | 3.86, 3.76, 5.19 | 3.47, 3.49, 4.47 |
| Goodput on loopback, Gbit/s | 5.36, 4.85, 6.48 | 4.44, 4.30, 5.37 |
| Receiver's added memory, MB | 10.8, 10.6, 10.7 | 10.4, 10.7, 10.9 |
| Files of 10 kB per second | 1,248, 448, 1,235 | 1,158, 1,306, 1,379 |

The read uses the page cache, as any later reader would, so it does not test the medium.

## Free space

Twelve files each saw enough free space, and together filled the disk. `fallocate` was rejected on paper:
it needs a fallback on FUSE, and holds space for a week for a sender that is gone. Open transfers now
reserve their remaining bytes in memory.

## Long queues

An outage raised 190,000 events at once, ahead of frames in the same queue, and cost a call 1 s. A
second event queue for frames would not have helped the core's mutex, nor expiry and revocation, which
have the same shape. All three now handle 64 transfers per 4 ms, and a listing takes the mutex per 1,024.
With 190,000 transfers, neither a restart of the peer nor `status` caused a gap.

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

## Real power loss

`tests/transfer/test_transfer_storage.py` shuts down real ext4 file systems without a flush, under files
and under a stream. Both tests fail without the sync of the bytes. Between two virtual machines, 2,502
files of 903 MB arrived intact through four power losses at each end. 129 transfers resumed in the
middle, and none below its acknowledged offset.

## Expiry

Expiry first followed the record's modification time, so a clock that jumped forward deleted
acknowledged bytes at the next start.

| Option | Result |
|---|---|
| Count from each start | Rejected on paper. Nothing expires on a phone that restarts weekly. |
| Save each record's idle time | Rejected on paper. It rewrites up to 200,000 files at each check. |
| One uptime counter per device, copied into each saved record | Chosen. A lost counter only delays expiry. |

A sender that is switched off now keeps its transfer longer than the receiver would remember delivering
it. The receiver therefore keeps each peer's last 32 deliveries without a time limit.

## Since 0.4.0

The record files, markers and undo logs above are replaced by [the transfer database](transfer-database.md).
