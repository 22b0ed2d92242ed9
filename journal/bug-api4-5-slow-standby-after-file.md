# api4-5: a file left a call with a too slow standby

- **Found by:** the fourth API tester (a model).
- **Symptom:** When the active gateway crashed 15 s after the file, the gap was 8 to 15 s.
- **Cause:** The fix of gateway-1 replaced the standby for the file, and nothing replaced it again.
- **Fix:** That of api4-4 replaces it after the transfer. A phone whose only route is too slow solicits at once.
- **Test:** `GatewayTest.CallRegainsAFastStandbyAfterAFileUsedASlowGateway`.
- **Cost:** During such a transfer, the call has no timely standby.
