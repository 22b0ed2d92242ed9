# A silent group moved a direct call to a relay

- **Found by:** The core tester (a model).
- **Symptom:** An outage of the pool interrupted a call that had a direct path.
- **Cause:** Any group call made the shared connection prefer a relay.
- **Fix:** With a call of two on it, the connection prefers a relay only while just the group is in use.
- **Test:** `ChannelTest.DirectCallBesideASilentGroupIsUnaffectedByAPoolOutage`.
- **Cost:** Such a listener gets its own packets of the group.
