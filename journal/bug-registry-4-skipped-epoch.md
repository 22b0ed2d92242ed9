# A map two epochs ahead sent running servers back to recovery

- **Found by:** the registry tester (a model)
- **How it showed:** With one server down, the other two refused every request.
- **Cause:** Any change of the server list with a skipped epoch counted as a missed handoff.
- **Fix:** Only a change of the old homes that the previous map did not announce counts. A pending server restarts no merge.
- **Test:** `MembershipTest.MapThatIsSeveralEpochsAheadKeepsRunningServersAvailable`.
- **Cost:** Nothing measurable.
