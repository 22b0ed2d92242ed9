# The transfer database

## Problem

Eight kinds of hand-written files, in 1,670 lines, stored the transfers. Most of them let a sender work on a disk that fails every
write. Only completions were stored, so a failure could be lost (files9-2), or reported and then reversed (fix28-1). Batches
relied on `syncfs`, which returns 0 on a plain FUSE mount without reaching its daemon. `OutgoingTransfer` had 23 booleans.

## Store

| Option | Result |
|---|---|
| SQLite's own VFS | Rejected on paper. The crash-point tests and the simulator would run other code. |
| A VFS over `FileSystem`, with a rollback journal | Rejected on paper: three syncs for each commit. |
| The same with a write-ahead log and an exclusive lock | Chosen: one sync, and no shared memory. |
| An unsynced commit for values that only a kill must keep | Rejected on paper. After a failed `fsync`, Linux marks its frames clean, and the next power loss would cut the log there. |

Closing does no I/O, so that a simulated kill needs no special case. A failed sync leaves a commit that a kill keeps and the next
commit overwrites; `CommitError::may_be_committed` says so, and a confirmation then counts as made.

The first version kept its files open for writing, which would have made `mount -o remount,ro` fail and a read-only disk
unreadable. They are now open for writing only from a write to its sync.

SQLite has no checksums, which the record files had, so each row has one. Ids are uniformly random, so a salvage can enter the
table at 8,192 keys to get past damaged pages. Scanning raw pages would survive a damaged root, but revive deleted rows.

## Full disks

| Option | Result |
|---|---|
| Preallocate the database and its log | Rejected on paper. On Btrfs, an overwrite needs space too. |
| One reserve file, truncated in steps | Rejected on paper. Btrfs frees an extent only as a whole. |
| Eight files of random bytes, deleted one at a time | Chosen. New submissions may take four, so that they cannot block the stored transfers. |

Wrong guess: that the first commit can create the database. On a full Btrfs with mixed block groups, its rename still failed after
1 MiB was freed. An Endpoint now creates it together with the reserve; simulated phones still do so lazily.

## Failure events

Each failure is a row in the transaction of its record, and is deleted when the application takes it. A cancellation that awaits
the receiver's answer stores the event that is true without one. That replaced `defer_all_failures`.

Wrong guess: that it replaces `defer_failures` too. `send` has told its user that the file stays queued, so a refusal in
another command's Endpoint must not end it; `test_file_that_no_command_follows_stays_queued` failed. `up` also took events while it
stopped and no longer printed them, which lost 24 of 500; it now stops taking them. Under load, 19 of 36 runs still lost
some, because its last pass for incoming calls took them too.

## Submissions during a comparison

| Option | Result |
|---|---|
| Read the source again for each submission | An application that submits its outbox often never gets a result. |
| Snapshot the source | Rejected on paper. Without reflinks it doubles the space, on a disk that may be full. |
| Repeat once, then whenever the inode or the status change time differs | Chosen. No program can set that time. |

The limit is a write to an already dirty page of a memory mapping, after the second read and before a third submission. Nothing but
another read reveals it.

## What an independent test found

Python applications sent 3,300 files and streams to ext4, Btrfs and exFAT through kills, pauses and full or read-only disks, and lost or
duplicated none. Single faults on the real programs found these:

| Fault | Result | Fix |
|---|---|---|
| A close or a kill during the comparison of an edited source | The next start reported the edit as delivered. | The record stays resubmitted until the match is stored. |
| `up` with an unread pipe or a full disk as stdout | 776 of 1,000 and 100 of 100 failures were never reported. | `up` confirms a failure as it does a received file. That replaced its flush at shutdown. |
| Ctrl-C in Python's `wait_event` | The native wait went on for up to 200 ms, and took a failure that the program never got. | The main thread waits on the event descriptor, and takes an event without a timeout. |
| A child of `fork` opens an Endpoint | 4 of 171 children hung on SQLite's allocator mutex. | SQLite's static mutexes are locked around `fork`. |
| The write-ahead log is deleted while `up` runs | All 60 queued files were lost, also the 30 that followed: writes went to a new file, reads to the old one. | A checkpoint from the open file precedes the next commit. |
| A damaged database on a full disk | The device could not send. | The rebuild uses the reserve. |
| The receiver loses its database after a crash | A leftover ready file failed its transfer. | That file is replaced. |

Two attempts at the first fix failed existing tests. With a commit after the end of the comparison, a submission every 90 ms restarted the
transfer before each event. With the event before that commit, a power loss took the event back. The comparison now lasts until the commit.

## Speed

1,500 files of 10 kB on loopback, with each sync replaced by a sleep of 5 ms:

| Variant | Files per second |
|---|---|
| Release 0.3.0 | 267, 269 |
| SQLite, 16 storage workers | 199, 201 |
| SQLite, 64 workers | 335 |

A commit waits for the running one, so it takes up to two syncs and occupies its worker for that time. The workers were the limit.

On a real ext4 disk without a journal, in alternating runs on four cores of a machine with a load average of about 40:

| Workload | Release 0.3.0 | With SQLite |
|---|---|---|
| 5,000 files of 10 kB, files per second | 1,173, 1,185, 1,306, 1,498, 1,644, 1,837 | 1,111, 1,237, 1,389, 1,429, 1,855, 1,926 |
| One file of 1 GB, Gbit/s | 1.31, 1.64, 2.01 | 1.78, 1.93, 2.25 |

Both are within the noise. A first series of the small files gave 954 to 1,404 against 794 to 971. It deleted each run's files just before
the next run with SQLite, and a profile showed ext4 skipping recently deleted inodes; the series above deletes nothing and swaps the order.

The file starts a few milliseconds later, which moved `beside_cubic` to 0.0997 against a bound of 0.1. Over 600 seeds, both
versions miss that bound 279 times, with means of 0.114 before and 0.112 after. The test now bounds the mean of 64 seeds.
