# core11-1: the failure of one address family at an idle gateway silenced its client

- **Found by:** an independent test of the call core, in the lab.
- **Symptom:** Gaps of 480 to 640 ms in 5 of 5 runs. A phone that owns the same uplink had 160 to 180 ms.
- **Cause:** Only a device's own flows and polls fed `FamilyFailureDetector`, so an idle gateway changed its family after two timeouts of proofs.
- **Fix:** None yet.
- **Test:** tests/known_issues/test_gateway_address_family_failure.py, which is expected to fail.
