# The receive directory

## Problem

Eight known issues and one unlisted bug had one cause: the receiver worked on paths, and guessed from inode numbers, mount depths and
mount ids in each record what had happened to them.

| Id | Symptom |
|---|---|
| fix27-1 | A new file was stored below a mount point, and a late mount hid it. Only partial files knew their mount. |
| core5-3, fix16-5 | A file that was moved or edited after a crash at its rename arrived again. |
| fix25-4, and exFAT after a new mount | Every `send` failed, because the stored inode number of the directory no longer matched. exFAT assigns those anew at each mount. |
| fix22-5, api7-8, files9-3 | A subdirectory that was removed altered a name, a renamed directory kept partial files, and a mounted subdirectory failed. |
| known-11 | See the limits below. |

## Was the file renamed?

The plan was: commit the intent, rename, and take a missing partial file in a directory with the right identity file for a delivery.
Three existing tests refute that rule, each with a lost file that is reported as delivered:

- A backup of the directory has the same identity and no partial file (fix20-1). So has a cloned card.
- A user deletes the partial file after a kill between the intent and the rename.
- Without an atomic rename, a power loss removes both names.

| Option | Result |
|---|---|
| The directory's identity as the proof | Rejected, for the cases above. |
| Link, sync, record, unlink | Rejected on paper. FAT has no links, and a consumer that deletes the file leaves the same state as a missing link. |
| A marker for each delivery, created beside the partial file before the intent | Chosen. A backup or another card lacks it, or has the file too. |
| The marker, named so that `*.part` matches it | Built first. Deleting exactly the partial file still lost it (`PartialFileDeletedAfterAKillAtEveryOperationArrivesAgain`). |
| The marker, and the partial file renamed to `.ready` under the same sync | Chosen. No pattern for partial files matches either. |
| The marker alone on every file system | Rejected. It proves nothing without an atomic rename. The development machine's ext4 has no journal, so the type of a file system does not suffice. There, the mount id remains, only as the proof that no power loss lies in between. It is now stored with the intent, so it needs no write of its own and leaves no gap. |

A failed rename withdraws the intent at once, which ends fix25-4. My first version returned to the transferring phase, so the next start
no longer delivered the file by itself. The record now stays in phase 2 without a name.

A directory that shows nothing may be away for a moment, or replaced for good. Waiting for ever was fix25-4, and receiving again at once
makes a second copy if it returns. One attempt fails with the reason, and the next one receives the file again.

Ten kills during 1,500 files, with a consumer that deletes every delivered file while the receiver is down; one run each, no file missing:

| Receive directory | Second copies, 0.3.0 | Now |
|---|---|---|
| ext4 without a journal | 0 | 0 |
| ext4 | 1 | 0 |
| ext4, with a power loss at each kill | 11 | 0 |
| exFAT through FUSE | 0 | 0 |

## Is it the right directory?

An unmounted card, a reformatted card and an emptied directory all lack the identity file, so that file alone would block after every
`rm -rf inbox`. What differs is whether a file system is mounted there. The device therefore stores the identity with the depth of the mount.

| Option | Result |
|---|---|
| Wait 10 minutes, then store below the mount point, as 0.3.0 did for partial files | Rejected. A later mount hides acknowledged files. |
| Wait until the mount returns or the identity file is created | Chosen. The message names the file, and the remedy needs no API. A copy of the card's directory has the file, and so works without the mount. |
| The identity as the file's content | Rejected on paper. A name needs no parser and no space, cannot be torn, and lets two devices share a directory. |
| An identity file in every receive directory | Rejected. On the root file system it decides nothing, and programs that list the directory would meet it. Several of the project's own tests did so. |

At first, 32 waiting files then held their sender's slots for as long as the mount was missing. Later files now
[pass them](bug-fix22-1-deferred-files-block-queue.md).

## Speed

Files per second, with files of 10 kB on loopback. The runs alternated on a machine under heavy, changing load, so only pairs compare.
"Now" includes the SQLite store.

| Disk | 0.3.0 | Now |
|---|---|---|
| New ext4 on a loop device, 2,000 files | 599, 308, 197, 470 | 834, 568, 600, 730 |
| The same without a journal | 318, 282, 519, 672 | 318, 421, 897, 833 |
| The root file system, ext4 without a journal, 5,000 files | 1228, 1511, 857, 1241, 1169, 1130, 1437, 956 | 881, 843, 1169, 936, 1545, 1138, 1145, 815 |
| The same, one file of 2 GB, in Gbit/s | 1.34, 1.44, 1.81 | 1.64, 1.78, 1.73 |

The third row's median is 13% lower. There, the kernel's search for an inode that was not deleted recently took 22% of the receiver's CPU
time while it held the directory's lock, and a delivery now takes that lock three more times.

| Change | Gain by itself |
|---|---|
| The marker as a hard link instead of a new file | 360 to 410 files per second became 560 to 690 on the root file system. Each deleted marker had lengthened that search. |
| No sync after the marker's removal; a start deletes leftovers | One sync fewer per file, and no gain above the noise. The first version made half the rate of 0.3.0. |
| The partial file's entry is synced with the first acknowledgement, the staging directory once for the marker and new subdirectories, and one directory after an atomic rename | Up to three syncs fewer per file; not timed apart. |

## Cases without a fix

- **known-11.** Without an exclusive rename or link, only `O_EXCL` and `mkdir` are exclusive, and neither creates a name with content. A placeholder shows an empty
  file under the final name at every delivery, and a consumer that reads and deletes it deletes the real one. A name that cannot collide, with the transfer id,
  changes every name on such a file system. Both harm every user there, to prevent a collision of microseconds with a program that takes no lock.
- **A moved file without an atomic rename.** After a power loss, a moved file and one that lost both names leave the same entries. A second copy is the safe error.
- **A deleted ready file.** If its marker stays, the directory equals one in which the file was delivered and deleted.
- **A mount that was never seen.** An empty mount point is an ordinary directory.
- **A directory that is renamed while nothing holds it open** cannot be found. Holding it for the seven days of the expiry would prevent an unmount.

## `syncfs`

On FUSE it returns 0 without reaching the daemon, and before Linux 5.8 it reports no error. Enrollment now uses it only on a list of local
file systems, and elsewhere syncs each file of the fleet directory. The receiver no longer calls it.
