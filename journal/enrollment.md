# Enrolling 40,000 phones

## Problem

`fleet enroll` must create 40,000 state directories in seconds, and a crash must leave all or none. All
times are from a shared 32-core machine, on ext4 without a journal.

## Options

| Option | Time | Note |
|---|---|---|
| `fsync` per file | not built | At the 2 ms measured per `fsync`, 160,000 calls take over 5 minutes. |
| Three files per device, one `syncfs` per phase, one thread | 18.9 s | 6.2 s user, 9.7 s system; 631 MB on disk |
| The same on 8 threads, without verifying each staged signature | 18.1 s, 20.6 s and 71.7 s | 4.5 s user. The slow run, under strace, followed the deletion of a similar tree, and spent 149 s of system time. |
| One file per device, 8 threads | 13.3 s, 15.0 s and 14.8 s | Load average 60 to 80; 9 to 13 s system |
| One file per device, one thread | 12.9 s, 16.9 s and 13.4 s | Chosen. Alternated with the row above; 7 to 8 s system; 318 MB on disk |

The first guess was that the 80,000 public-key operations would dominate. They take 2.8 s. The rest is
inode allocation and writeback, so the change that mattered was to put the private key and the initial
pool map into the `identity` file. That also leaves one file to hand to each phone.

Threads gained nothing on the loaded machine and were removed. They were not timed on an idle one.

Hard links to one pool map would have saved the same inodes, but ext4 allows 65,000 links to a file and
the FAT file systems of removable drives allow none.
