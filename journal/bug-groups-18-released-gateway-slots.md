# groups-18: released slots of a gateway stayed taken

- **Found by:** the groups tester (a model).
- **Symptom:** A 17th phone waited up to 60 s.
- **Cause:** A client did not tell the gateway that it had closed its link.
- **Fix:** It sends an uplink status without an uplink.
- **Test:** `UplinkForwarderTest.ClosedLinkFreesItsSlot`.
- **Cost:** None.
