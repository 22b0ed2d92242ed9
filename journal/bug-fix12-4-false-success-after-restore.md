# Three commands succeeded wrongly after a restore

- **Found by:** the tester of the operator fixes (a model)
- **How it showed:** (a) `pool add` kept a server's directory with another address. (b) `fleet revoke` missed a phone in `replaced/`. (c) `pool publish` missed the replacement of a name that never registered. The fix of ops5-5 caused (a) and (b).
- **Cause:** (a) Only the key was compared, which follows from the id. (b) Only `devices/` was imported. (c) A server listed tombstones only beside a record.
- **Fix:** (a) The directory's map must be older than the new one. (b) Both are imported. (c) It lists them without a record too.
- **Test:** The two `restore_in_place` tests of `test_fleet_command.py`, and `test_publication_reports_a_replacement_of_a_name_that_never_registered`.
- **Cost:** None measured.
