# fix15-4: `pool sync` takes only a server's last conflicting map

- **Found by:** The tester of the transfer and operator fixes (a model).
- **Symptom:** The synced directory lists a phone as valid that the first conflicting map revoked.
- **Cause:** A server kept one such map, while the merged serials accumulated. Phones missed the earlier ones too.
- **Fix:** A server keeps every conflicting map until another map has its revocations. Commands, peers and phones request each by its fingerprint.
- **Test:** `ConflictingMapsTest`, `test_sync_takes_the_revocations_of_several_conflicting_maps`.
- **Cost:** Two extension fields between servers. With three or more maps, a phone downloads each once after every start, until `pool sync`.
- **Remainder:** By the code, a phone without servers offers its neighbors only its own map and the last conflicting one.
- **Later:** A phone now passes on every conflicting map; see [revocation-by-name.md](revocation-by-name.md).
