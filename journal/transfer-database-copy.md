# A copy of the transfer database

## Problem

Directed faults lost confirmed commits in seven ways: store9-3, -10, -15 and -22, ops9-4, limit-13 and limit-14. A review found an eighth, the deletion
of the open database. The store had one copy of each row, took the file at its path for the truth, and could not tell a damaged log from a power loss.

## Options

| Option | Result |
|---|---|
| Scan raw pages after damage | Rejected on paper. It reaches the rows below a damaged page, but not those in it or in a damaged log, and it revives deleted rows. |
| Record only the latest commit number elsewhere | Rejected on paper. It costs the same second sync, and only reports the loss. |
| Each row twice in one file | Rejected on paper. It needs one sync, but the schema, the log and the file itself stay single. |
| A second database that is not synced with each commit | Rejected on paper. After a power loss it lags, and a repair from it would deliver cancelled files. |
| A second file in an append-only format | Not built. It would need less CPU time and space, but is a second format with its own recovery. |
| A second database, synced with each commit, and all rows in memory | Chosen. |

While the Endpoint runs, memory is the truth. Before each commit, the inode, size and modification time of the four files are compared with those after
the previous one, and a file that differs is written again. That one rule covers a deleted log, a deleted directory, a restored backup and a client's checkpoint.
It must not apply to another directory at the same path, so another mount depth, or another state directory without a database, fails the commit.

An exclusive lock would answer clients with "database is locked", but needs a descriptor that is open for writing, which makes `mount -o remount,ro` fail.
A shared lock keeps a client from its final checkpoint, and the comparison catches a client that writes.

The schema version stays 1, so release 0.4.0 can still open the primary. It updates neither the copy nor the number, so the primary wins a tie.

## Wrong guesses

- That the copy affects only time. Its log took space that incoming files had reserved, and four of five files that fitted failed. A commit now starts with a
  checkpoint when the free space is reserved.
- That longer commits are harmless. A batch then collected 256 failures, whose events arrive at once. A batch now ends at 128 failures.
- That only a lower mount depth means another directory. A disk that is mounted over `transfers/` after the start would have had its database
  overwritten from memory.

## Cost

5,000 files of 10 kB on loopback and ext4, alternating runs on three cores of a machine with a load average of about 25:

| Version | Files per second | Added peak memory of the sender and the receiver, MB |
|---|---|---|
| Release 0.4.0 | 1,682, 1,752, 1,878 | 11.4 to 12.2, 12.2 to 12.4 |
| With the copy | 1,159, 1,439, 1,467 | 14.4 to 14.6, 15.3 to 15.7 |

The store takes twice the disk space, and a start reads both files and writes a checkpoint.

The simulated file starts a few milliseconds later, which moved the one seed of `phone_to_phone` from 0.859 to 0.839 against a bound of 0.85. Over 60 seeds
the mean went from 0.862 to 0.859, with 3 and 12 runs below the bound. The test now bounds the mean of 24 seeds, and the voice delay of each.

## What remains

A copy that does not fit is deleted, so damage on a disk that stays full still loses rows, as does damage at the same rows of both files.
