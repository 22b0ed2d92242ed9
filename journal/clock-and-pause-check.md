# Independent check of the device clock and of wire version 4

## Fixed

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A packet that the network held for 262 s of a silent call was delivered as timely. One held for 140 or 250 s silenced the call: 0 of the next 500 frames arrived. | The replay window counts packets, not time, and the timestamp wraps. A time in the future passed for a step, and no earlier reading counted afterwards. | The window also closes by time. Comparing with the newest packet's timestamp was rejected: a keepalive just before the delayed packet defeats it. | `DelayedPacketTest` |
| On a mesh, a call between wire versions 3 and 4 ended as `peer_unreachable`, with no line in either log. | The beacon's decoder took every earlier version to end with the certificate, but version 3 has a nonce. The test built its old beacons with the same assumption. | Such a beacon gives an address, so the handshake names the mismatch. With release 0.3.0 at either end, both log it within 0.1 s. | `NeighborWithBeaconsOfVersion3GetsAHandshakeWithoutServers` |
| A phone without UDP never named a server of another version. | Only the server read the preface's version. | The phone logs it. A phone of 0.3.0 still does not; its server does. | `test_phone_names_the_version_of_a_server_that_it_reaches_only_over_tcp` |
| Fuzz seed 28347 failed `media_without_lease`, also in 0.3.0. | The checker was wrong. It took the arrival time of the first proof that was sent, over LTE; a later one over Wi-Fi had arrived before the media left. | It takes the earliest arrival. | `P1CountsTheProofThatReachesTheRelayFirst` |
