# A queue between two sites made the frames of a new call late (partly fixed)

- **Found by:** the tester of the listed seeds (a model).
- **Symptom:** With 12 servers on two sites and 85 ms of queue on one site's uplink, 2 of 5 calls delivered every frame after 123 ms.
- **Cause:** A constant delay counted as distance unless a link's *last* answer from any relay had met a queue. An on-site relay shows none.
- **Fix:** Each link reports the largest excess over all its relays, by direction, and the receiver subtracts it from what it trusts.
- **Limit:** If all home servers of both phones are on their own sites, no earlier packet of either phone crossed the queue. Delays of
  41 and 123 ms then give the same timestamps as 82 ms each way with another offset, and refusing those would silence every call between
  distant sites (callsfix-1). With six servers on each of two sites, that is 1 pair in 121.
- **Test:** `BaseRttEstimatorTest.DividesTheExcessBetweenTheDirections`; `RelayClientTest.DelayExcessCoversEveryRelay`.
- **Cost:** About 7 bytes in each response while a link measures an excess, in place of 2 in each frame.
