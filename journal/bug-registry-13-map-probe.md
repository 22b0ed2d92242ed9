# A phone probed for a new map only once

- **Found by:** the registry tester (a model)
- **How it showed:** It never found its new homes.
- **Cause:** The probe started only when the count of unanswered datagrams crossed 9.
- **Fix:** It repeats every 10 s, from another server each time, in a pool that has servers other than the homes.
- **Test:** `MapProbeTest.DeviceThatCannotReachItsHomesKeepsAskingOtherServers`.
- **Cost:** One request per 10 s while an update is unanswered.
