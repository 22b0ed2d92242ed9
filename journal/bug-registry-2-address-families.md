# A pool of IPv4 and IPv6 servers never worked

- **Found by:** the registry tester (a model)
- **How it showed:** With the documented example, all servers stayed `recovering`.
- **Cause:** A server has sockets only for the families of its own addresses.
- **Fix:** `fleet init` and `pool add` refuse two servers without a common family. The example is corrected. Stored maps still open.
- **Test:** `MembershipTest.ServersWithoutCommonAddressFamilyAreRefused`.
- **Cost:** A move from IPv4 to IPv6 needs servers with host names of both families in between.
