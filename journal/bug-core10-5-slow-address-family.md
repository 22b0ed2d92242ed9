# core10-5: a phone with slow IPv4 was never heard, although its IPv6 was fast

- **Found by:** an independent test of the call core, in the lab.
- **Symptom:** With IPv4 80 ms slower each way, none of a dual-stack phone's relayed frames arrived.
- **Cause:** A link sent in IPv4 while any IPv4 binding answered, whatever its RTT.
- **Fix:** The link compares both families at one relay ([address-family-selection.md](address-family-selection.md)). All frames now arrive on time in that test.
- **Cost:** One probe per 24 s on a link whose IPv6 binding is over 20 ms faster, that has only one home, or that sends over IPv6.
- **Test:** `AddressFamilyTest.UsesIpv6WhileIpv4IsSlow` and `LeavesIpv4WhenItBecomesSlow`; tests/known_issues/test_address_family_failure.py.
