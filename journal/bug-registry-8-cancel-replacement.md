# A replacement of all servers could not be cancelled

- **Found by:** the registry tester (a model)
- **How it showed:** After the new servers failed, no command restored a quorum.
- **Cause:** Nothing made a leaving server active again.
- **Fix:** If the servers that were to remain are all dropped or lost, the leaving ones become active. The placement history tells that from an outdated map.
- **Test:** `MembershipTest.RemovingTheJoiningServersCancelsReplacementOfAllServers` and `LossOfTheLastActiveServerCancelsRemovalOfTheOthers`.
- **Cost:** Nothing measurable.
