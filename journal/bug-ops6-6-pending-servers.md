# A phone that missed a replacement of all servers never found the new ones

- **Found by:** the operator tools tester (a model)
- **How it showed:** Its held call expired, although its map listed them as pending.
- **Cause:** Handshakes and map requests skipped pending servers.
- **Fix:** They ask those last. The call resumes after 1.5 s, and an idle phone is reachable after 15 s, as when the servers are active in its map.
- **Test:** `MembershipTest.DevicesFindPoolThroughPendingServersOfTheirMap`.
- **Cost:** A retry can go to a server that does not run yet.
- **Open:** A call to the idle phone fails in those 15 s: `tests/known_issues/test_idle_phone_after_server_replacement.py`.
