# An outdated fleet directory

## Problem

From a backup, `fleet revoke` reported success and had no effect, because the pool already had a map of
that epoch. A second revocation signed a higher epoch and readmitted a lost phone. A new enrollment reused
the serial of a phone that the backup did not know, so revoking it locked that phone out.

## Options

| Option | Why not, or why |
|---|---|
| Ask the pool before signing, and confirm by fingerprint | Kept, for a clear error. Not enough: `--no-publish` and an unreachable pool skip it. |
| A hash chain of maps | A server that missed epochs needs every link, and a merge of two branches has two parents. |
| Servers adopt only a map that undoes nothing permanent | Chosen. It needs no new field, so the maps of release 0.1.0 are covered. |
| Merge with the pool's map automatically | It would hide a second operator who uses another copy. `pool sync` does it on request. |

Phones still adopt any authentic map of a higher epoch. One that refused a map could never learn
another revocation.

## Serials

An enrollment changes no map, so the pool cannot tell that a directory has missed one. Serials from the
clock collide when a roster has run ahead of it, or within one second. Each enrollment therefore starts
at one of 2^29 random serials. Enrollments of `k` and `m` phones from two copies overlap with probability
about (`k` + `m`) / 2^29.
