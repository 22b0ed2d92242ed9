# Cancelling an addition of servers interrupted relayed calls

- **Found by:** the tester of the operator fixes (a model)
- **How it showed:** Removing three joining servers silenced a call for 260 to 580 ms.
- **Cause:** Since the fix of ops6-1, a phone could announce only joining relays, which a cancellation removes in one map. Its peer also kept the paths through relays that its own map lacked.
- **Fix:** One current home stays announced until the final map, and a new map removes the paths through departed relays at once.
- **Test:** `test_relayed_call_survives_the_cancellation_of_a_replacement`, `RelayClientTest.KeepsAdvertisingOneLeavingRelayIfAllOthersAreJoining`. Without the fix, the TCP case failed in 3 of 3 runs and the UDP case in 1.
- **Cost:** If all homes of a phone are replaced, a session may use an old one until the final map arrives. Killing the old servers right after the command then gave gaps of up to 120 ms.
