# ops11-1: `fleet enroll --replace` failed the queued files unless the new phone registered within seconds

- **Found by:** An independent test of the operator's tools, on the real programs.
- **Symptom:** While the operator copied `identity` to the new phone, every online sender failed its queue for that name with `revoked`.
- **Cause:** A sender took a record with a revoked certificate as proof that there is no replacement.
- **Fix:** The map that revokes the predecessor also has a digest serial that announces the replacement. A peer then counts as offline, also for calls and groups. So does an unregistered one while a newer map is being downloaded.
- **Rejected on paper:** Answering lookups from the replacement's tombstone. That is stored after the map, on a majority only, and never if the map arrives through a state directory.
- **Cost:** 4 more bytes per replacement, 26 in all. A call to a replacement that has not registered closes after 10 s instead of 2. Replacements that an earlier release signed have no digest.
- **Test:** `QueuedFileTest`, `MapTellsAReplacementFromARevocation`.
