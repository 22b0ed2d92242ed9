# A moved server reported current phones as version 1

- **Found by:** the limits tester (a model)
- **How it showed:** `unsupported_version` in the log after a server's name got a new address.
- **Cause:** The handshake that authenticates the address had no version range.
- **Fix:** It sends the payload of the pool handshake.
- **Test:** `test_phones_follow_moved_servers_and_remember_them_without_dns`.
- **Cost:** Nothing measurable.
