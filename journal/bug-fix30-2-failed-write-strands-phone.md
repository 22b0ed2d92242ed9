# fix30-2: one failed write stranded a phone after a rebuild

- **Found by:** An independent test of the fix of ops9-3 (a model). That fix caused it, and no release had it.
- **Symptom:** A phone could not replace `newest-pool-map` in the one run after a map was copied to it. Later starts followed the lost servers.
- **Cause:** The record that the device had left its initial map was written, and the map was not. The record then vouched for the old stored map.
- **Fix:** The record names both maps, and applies only if both match.
- **Test:** `test_phone_registers_with_a_pool_rebuilt_from_an_outdated_backup`.
