# The registry's store and its cost per update

## Problem

An update is written on three servers, and all three together may spend a tenth of etcd's CPU: 27 to
45 microseconds. Any store that costs 10 microseconds per write has used that up.

All figures are from a shared 32-core virtual machine at a load average of 50 to 90. There the same
code takes two to three times as long as the reference figures for an idle machine, so compare rows,
not absolute values.

## Stores

One thread, 800 synchronous commits of 128 records of 360 bytes, 40,000 random keys, three runs. CPU
microseconds per record:

| Store | One row per record | One row per commit |
|---|---|---|
| LMDB 0.9.24 | 30.8, 32.9, 30.5 | 7.5, 7.4, 6.3 |
| RocksDB 7.8.3 | 16.4, 15.1, 15.4 | 6.2, 5.6, 4.6 |
| SQLite 3.40.1, WAL, exclusive lock | 67.7, 69.4, 68.1 | 5.4, 4.7, 5.2 |
| `write` and `fdatasync`, no checksum or cleaning | | 3.5, 3.6, 3.9 |

The layout matters more than the engine. The server has every record in memory and reads the disk
only at its start, so it needs no index there: a row is one group commit, and the server rewrites
the live records when half of the rows are obsolete.

With that layout SQLite and RocksDB are equal. SQLite was chosen: it is a seventh of the installed
size, has no background threads, and reports damage as an error. LMDB maps its file and has no
checksums. SQLite has none for its pages either, so each row carries one. A log of our own would
save 1.5 microseconds per write, and would have to handle torn writes and a full disk itself.

A wrong guess: that damage shows when the database is read. A test that changes single bytes found
that byte 18 of the header leaves it readable and makes every write fail, so that the server never
confirmed again. A commit that fails from damage now replaces the database, and the server rewrites
it from memory.

## Cost per update

Server CPU microseconds per acknowledged update in the storm, three servers together, alternating
runs. Each row adds one change to the row above, except the first.

| Variant | Runs |
|---|---|
| Read and commit at once, with the two changes to replication below | 94, 102 |
| Read every 4 ms, commit every 8 ms | 80, 103, 102 |
| Pad replication datagrams to one size, so that the kernel segments them | 71, 57, 67 |
| Leave the certificate out of first forwards; keep id and version beside the record's pointer | 86, 65, 94 |

The noise hides the last change. It stays because it removes 115 of 345 bytes from each forward. A
later series, in which each row differs from the first only:

| Variant | Runs | `registration_ms` p99 |
|---|---|---|
| As above | 66, 63, 75 | 198, 199, 266 |
| Read every 8 ms, commit every 16 ms, client timeout 25 ms longer | 58, 57, 59 | 229, 229, 233 |
| Huge pages for the heap | 65, 71, 69 | 197, 198, 250 |

Those intervals save 15% for 30 ms of the 300 ms that a registration may take on a congested
link, so they are not the default. `RegistryOptions::commit_interval` and
`RegistryServiceConfig::poll_interval` set them.

The profile is flat: sending 22%, receiving 10%, the disk thread 17%, ChaCha20-Poly1305 12%, and
34% in the server's own code and `memmove`, where the largest entries are the first touches of a
record, of a pending operation and of a device's replay window.

On an idle machine the default takes 33 to 35 microseconds, 0.074 of etcd's CPU and 0.61 of that of
Redis. On the busy one it took 0.2 of etcd's: our cost grew, while etcd's fell, probably because its
backlog made its batches larger.

A third series, on an 8-core virtual machine whose host was busy. The last two rows differ from
the third only:

| Variant | Runs | `registration_ms` p50 / p99 |
|---|---|---|
| As above | 55, 59, 50 | 77 / 193 |
| A record in one allocation instead of two | 52, 51, 48 | 77 / 192 |
| That, and a prefetch of the records of each batch | 49, 52, 43 | 77 / 192 |
| Commit every 16 ms | 42, 40, 43 | 81 / 195 |
| Read every 6 ms, commit every 12 ms | 38, 41, 46 | 83 / 196 |

The prefetch was removed: its gain was within the noise, and it needed a second entry point. The
last row's intervals are the default, with the client's timeout unchanged. On an idle machine the
difference vanished: 34.4, 26.6 and 27.6 before, and 29.7, 26.0 and 29.2 after, alternating. The
likely reason is that a wakeup of a virtual CPU is expensive only when the host is busy.

## Recovery

The merge lists versions first and then fetches only what is missing, in random order, so that two
peers do not send the same records. With 256 records in flight per peer, an empty disk took 7.1,
7.1 and 6.7 s for 400,000 records. With a window that grows to 3,072 records, and 96 list pages per
request instead of 32, it took 4.4 and 4.6 s. Those runs were at a load average of 80. An idle
machine takes 2.0 s, and the recovering thread needs about 1.4 s of CPU.
