# Commands and port probes used only a server's first address

- **Found by:** the second operator-tools tester (a model)
- **How it showed:** An operator with only IPv6 reached no dual-stack server, and a dual-stack server beside IPv6-only ones reported `port_blocked`.
- **Cause:** Both took `addresses.front()`.
- **Fix:** Both use every address; a command keeps the one that has answered.
- **Test:** `test_operator_with_one_family_reaches_dual_stack_server`.
- **Cost:** None.
