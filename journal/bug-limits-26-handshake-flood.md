# One address could take the whole handshake budget

- **Found by:** the limits tester (a model)
- **How it showed:** New phones did not register during a flood that echoed its cookie.
- **Cause:** A cookie gave access to the whole budget.
- **Fix:** An IP address whose handshakes keep failing is limited to the share of requests without a cookie.
- **Test:** `HandshakeFloodTest.AddressThatEchoesItsCookieLeavesBudgetForOtherDevices`.
- **Cost:** Phones behind the flooding address compete with it.
