# Revocation by name, and the order of pool maps

## Problem

A revocation listed serials, so it covered only the certificates that the fleet directory knew. After a restore the directory
knows too few. Six fixes each found one more source of certificates (records, overwritten records, tombstones of replacements,
`devices/`, `replaced/`, the serials in a replacement), and each left a remainder in which `fleet revoke` exited with 0 and the
phone kept working: fleetfix-7, ops5-4, operator-3. No search can end that, because a certificate that was issued offline may exist
only on the lost phone.

Two more kinds had the same root, that copies of the directory sign maps without a common order. Phones kept two signed maps and
spread the rest of their revocations over three cache keys (ops5-2, fix15-4). A server list was selected by a vote of whoever
answered, and a rebuild added a constant to an unknown epoch (fix29-3, operator8-5).

## Options for revocations

| Option | Why not, or why |
|---|---|
| Require a current quorum for exit status 0 | Kept. It makes the status true for phones that have registered, and for no other. |
| Store every enrollment in the pool | It doubles the records, and misses `--no-publish` and enrollments before the servers run. |
| Per name, the only valid serial; the latest entry wins | Relays could check it. But it is not monotonic: a replacement would be refused by everyone who lacks the newest map, also as the neighbor that offers that map. |
| Per name, the lowest valid serial, with serials from the clock | 32 bits last 17 years at 8 serials per second, so a replacement of 1,000 phones would have to wait 125 s for the clock. |
| Hash names into the set of serials | No new format, but 1,000 revocations and 40,000 phones collide in 31 bits with a probability of 2%. |
| Per name, a time; a certificate has the time of the revocation that preceded it | Chosen. Merging takes the maximum, so the set only grows. Certificates of earlier releases have time 0 and are covered. |
| Sign each revocation separately, outside the map | 64 more bytes each, and a second replication protocol. A set of signed maps already is a grow-only set. |

Relayed packets and most registry requests carry a serial and no certificate, so serials stay. A phone that never registered is
stopped by its name: at the pool handshake, at its first update, and by every peer. One that has registered is found by the quorum
read, which counts only servers that stored the map first, so no registration falls between the two. If that read finds a serial that the map lacks,
the command signs one more map.

Times are in milliseconds because a script can replace, restore and revoke within one second. They come from the operator's clock,
which matters only between copies that have not synchronized; within one copy each time exceeds the last.

Costs: 18 bytes per revocation instead of 4, in each map and each new identity: with one server and 1,000 revocations, the map measured 18,153 bytes
instead of 4,141. A certificate names 4 predecessors instead of 6, so
that its maximum size stays. A repeated `fleet revoke` signs a new epoch, because another copy may have replaced the phone meanwhile.

One case remains. A phone can fetch its pool keys without registering, as `lookup` does. If a restored directory lacks it, nobody knows its serial, so the
servers still answer its lookups; the released software stops when it has downloaded the map. A fix would put the certificate's time into every request and binding of a
replacement phone, and into the derivation of its pool keys. That was not built. Deriving the keys from the time in the server's own map needs no new
field, but a server that lags by one map could then not authenticate the replacement. Storing the certificate at the handshake would reach one
server, and a quorum there would make relaying depend on a quorum.

## What a second tester found

All on the real programs, with a preloaded clock that was a year ahead, a year behind or before 1970.

| Case | Result before | Change |
|---|---|---|
| `revoke Alice` for `alice` | The error advised `--unknown`, which exited with 0 and revoked nobody | Both refuse, and name the enrolled spelling |
| `enroll --replace --no-publish`, the replacement registers, and the directory is restored | `pool sync` exited with 0, and the lost phone kept working | A certificate proves the revocation that preceded it, so `pool sync` signs that again |
| An offline revocation with a clock that is ahead, and a later replacement from another copy | `pool sync` revoked the replacement and exited with 0 | It names the phone and exits with 1 |

In the last case the replacement cannot survive: the signed map may have spread, and the set only grows. Refusing the merge would keep a lost
phone valid. The report needs a clock that is right when `pool sync` runs. One directory ordered all its commands with each of the clocks.

## Conflicting maps

Servers already kept every signed map that adds a revocation. That logic moved into `PoolMap`, and phones use it too. A beacon names up to
8 of the maps. The servers' method, the XOR of all fingerprints and a walk through all maps, would repeat known maps on a slow mesh.

A phone stores its map, the other maps and the merged set as one value under `kPoolMapCacheKey`. Naming more durable keys in the header would
have left every existing `StateCache` unsafe. Without a conflict the value is the plain map, so the documented repair by copying still works.

## Server lists

A compare-and-swap for every signature was considered. It would forbid a rebuild, `--no-publish` and a revocation during an outage.
Revocations commute and need none, and a change of servers already completes only when every server has adopted it. What lacked a check was
`pool sync` giving up the directory's own list. It now never selects an ancestor or an earlier generation, and selects a conflicting list only
after a majority of the directory's own servers has answered.

A rebuild starts a generation at the Unix time in milliseconds. One command signs a few maps and takes longer than that many milliseconds,
so a later rebuild has the higher epoch whatever the earlier pool did. The epoch then takes 6 bytes in beacons and replies instead of 2.

## What has no fix

- **A pool that grew from one server (registry-1).** The old server and the old phone have exactly the state of a pool that never grew, and hear
  nobody else. Requiring an operator's confirmation when `data/` is missing would make every new pool of one server refuse lookups of unknown names,
  and would not help when `data/` is restored too. The phone now reports what is known, that the only server has no record.
  Marking each record as stale until its owner has written it since the server's start fails too: the owner can write to the old server, then
  learn the new map and update elsewhere. It would also cost every pool of one server the records of offline phones at each restart.
- **Equal serials (ops-7).** Two copies that cannot communicate cannot draw from 32 bits without a chance of overlap, and relayed packets have room for no
  more. The directory now reports a collision as soon as it has both certificates.
- **A key whose tombstone was never stored (ops4-9).** Only the lost directory had it. The map has the name, so importing the same roster again no longer
  certifies the key. Putting keys into the map would add 8 to 32 bytes per revocation, against an operator who enters a lost phone's key under another name.

## The larger map on a lossy link

Revocations by name made the map of `test_map_is_downloaded_over_a_lossy_link` about four times larger, and that test exceeded its 45 s once. By reading, one second
without an answer reduced all remaining chunks to 400 bytes, and with hundreds of chunks at 15% loss that happens by chance. A download now returns to large chunks
once if the chunk before the timeout was large. The whole test then took 29 to 31 s in six runs. Chunks are still requested one at a time.
