# core11-1: the failure of one address family at an idle gateway silenced its client

- **Found by:** an independent test of the call core, in the lab.
- **Symptom:** Gaps of 480 to 640 ms in 5 of 5 runs. A phone that owns the same uplink had 160 to 180 ms.
- **Cause:** Only a device's own flows and polls fed `FamilyFailureDetector`, so an idle gateway changed its family after two timeouts of proofs.
- **Fix:** `UplinkMonitor` ([core11-4](bug-core11-4-gateway-uplink-failover.md)) reports overdue answers to that detector. When the family
  changes, the gateway sends its clients with voice a new generation, so they bind again at once. The gaps are 260 to 300 ms in the lab
  (6 runs), which leaves no margin for a slower uplink.
- **Test:** `GatewayAddressFamilyTest.CallOfAClientContinuesWhileEitherFamilyFails`.
