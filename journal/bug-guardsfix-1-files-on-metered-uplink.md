# guardsfix-1: a gateway with a slow Wi-Fi and LTE forwarded no file

- **Found by:** the tester of the gateway and TCP fixes (a model).
- **Symptom:** No byte of a crewmate's file arrived in 20 s.
- **Cause:** The fix of sim-7 moved clients from a slow uplink to a metered one, which carries no files.
- **Fix:** A metered uplink does not make an unmetered one count as slow.
- **Test:** `UplinkForwarderTest.KeepsASlowUplinkIfTheFasterOneCarriesNoFiles`.
- **Cost:** A client's call stays on a slow unmetered uplink if the only faster one is metered.
