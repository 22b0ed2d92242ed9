# Servers kept two maps of one epoch

- **Found by:** the operator-tools tester (a model)
- **How it showed:** A confirmed revocation never reached the other servers, and nothing was logged.
- **Cause:** Servers compared only epochs.
- **Fix:** They exchange fingerprints every second. A server downloads a peer's other map, logs `pool_map_refused`, and honors its revocations until `pool sync` merges the maps.
- **Test:** `DeviceMapTest.ServersWithTwoMapsOfOneEpochReportThatAndHonorBoth`.
- **Cost:** One small datagram per pair of servers and second, from epoch 2.
