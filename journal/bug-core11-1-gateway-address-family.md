# core11-1: the failure of one address family at an idle gateway silenced its client

- **Found by:** an independent test of the call core, in the lab.
- **Symptom:** Gaps of 480 to 640 ms in 5 of 5 runs. A phone that owns the same uplink had 160 to 180 ms.
- **Cause:** Only a device's own flows and polls fed `FamilyFailureDetector`, so an idle gateway changed its family after two timeouts of proofs.
- **Fix:** None yet. The attempt of [core11-4](bug-core11-4-gateway-uplink-failover.md) also fed that detector, and made the clients bind again
  after a change of the family. The gaps were 260 to 300 ms in the lab (6 runs).
- **Test:** tests/known_issues/test_gateway_address_family_failure.py, which is expected to fail.
