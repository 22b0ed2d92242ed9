# core10-1: the failure of IPv4 silenced a dual-stack speaker for seconds

- **Found by:** an independent test of the call core, in the lab.
- **Symptom:** Gaps of 360 to 3,420 ms, although IPv6 worked.
- **Cause:** A recovery tried other links and relays, all in the failed family. Only timeouts of proofs changed the family, and each
  frame that still arrived over IPv6 cancelled the request for those.
- **Fix:** `FamilyFailureDetector` ([address-family-selection.md](address-family-selection.md)). The gaps are 80 to 120 ms in that test.
- **Cost:** Two requests and their answers when two flow reports in a row are missing.
- **Open:** The peer does not know the families of the phone's bindings, and tries its relays in turn, so the IPv6 one may be the third.
  In virtual time the phone then hears a gap of up to 260 ms with an RTT of 30 ms in both families, and of 340 ms if that of IPv6 is 100 ms.
  In the lab, with IPv6 45 ms slower each way, the longer gap of the two directions is 260 to 480 ms.
- **Test:** `AddressFamilyTest.CallContinuesWhileEitherFamilyFails`; tests/known_issues/test_address_family_failure.py, which marks the open case.
