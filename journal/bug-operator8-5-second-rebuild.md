# Phones ignore the map of a second rebuild from one backup

- **Found by:** a reviewer (a model), as a lead
- **How it showed:** A phone with a later map of the first rebuilt pool did not register with a copy of the second one's `pool-map`. With equal epochs it did.
- **Cause:** Each rebuild adds 10,000 to the epoch of the backup.
- **Fix:** The backup has no record of the first rebuild, so a rebuild continues the epochs from the clock; see [revocation-by-name.md](revocation-by-name.md).
- **Test:** `test_phone_uses_copied_map_of_a_second_rebuild_from_one_backup`.
