# guardsfix-3: a client's tunnel to the pool lost its priority

- **Found by:** the tester of the gateway and TCP fixes (a model), by reading the code.
- **Symptom:** In a full table, tunnels between members displaced a tunnel to the pool that was silent for 5 s.
- **Cause:** Every uplink status released the tunnel, also one that the device received as a client.
- **Fix:** Only the tunnel of one of the device's own clients is released.
- **Test:** `UplinkForwarderTest.StatusOfAGatewayDoesNotReleaseTheClientsOwnTunnel`.
- **Cost:** None.
