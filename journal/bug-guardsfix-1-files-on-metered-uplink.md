# guardsfix-1: a gateway with a slow Wi-Fi and LTE forwarded no file

- **Found by:** the tester of the gateway and TCP fixes (a model).
- **Symptom:** No byte of a crewmate's file arrived in 20 s.
- **Cause:** The fix of sim-7 moved clients from a slow uplink to a metered one, which carries no files.
- **Fix:** A metered uplink replaces a slow unmetered one only while the client has had voice within 10 s.
- **Test:** `UplinkForwarderTest.KeepsASlowUplinkIfTheFasterOneCarriesNoFiles` and
  `UsesAFasterMeteredUplinkOnlyDuringVoice`.
- **Cost:** On such a gateway, a client's files wait while it talks or listens, and its uplink changes at the
  first frame.
