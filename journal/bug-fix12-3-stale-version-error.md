# `doctor` asked for the upgrade of a phone that was upgraded

- **Found by:** the tester of the operator fixes (a model)
- **How it showed:** After one call to the old release, it named the version whenever that phone was off.
- **Cause:** `peer_version_error` was never cleared, and the fix of ops5-7 quotes it.
- **Fix:** A completed handshake with that peer clears it.
- **Test:** `WireVersionTest.CallerNamesTheCalleeAndClosesTheCall`.
- **Cost:** One hash per `advance` while the error is set.
