# A backup that was extracted over the fleet directory blocked commands

- **Found by:** the operator tools tester (a model)
- **How it showed:** `pool sync` refused the directory of a current server, and a later device could be neither skipped nor replaced.
- **Cause:** The commands tested only whether `servers/NAME` or `devices/NAME` exists.
- **Fix:** A server's directory is kept if it has the key of the map. An enrollment or revocation imports the authentic certificates in the directories of its names.
- **Test:** `test_backup_is_extracted_over_later_devices_and_servers`.
- **Cost:** One more file read per new, replaced or revoked name.
