# A crew's files starved (switch-1, history9-3, groups9-6, load9-8)

- **Found by:** `make demo`, and independent tests of groups and dispatchers.
- **Symptom:** Files of a device with calls and three peers got a few percent of idle links, and the demo's file missed its timeout.
- **Cause:** Any queue at the receiver took a file to 250 B/s. The link's allowance fell to that floor too, regained 2.5 kB/s per second, and lasted 60 s. A crew's controller took all noise for a queue.
- **Fix:** Only a shortage takes a file to the floor. The allowance returns to half of the rate a second after a queue, takes at most 2 Mbit/s from a path, and ends with the contention ([link-contention.md](link-contention.md)). Noise is tolerated as outside a crew, and a sender below 60 kB/s leaves no headroom unless its own link has an allowance. Without that condition, and below 32 kB/s, the peak had 45 violations of P2 instead of 19.
- **Cost:** After a failover, a crew's file still trickles for 8 s.
- **Not fixed:** load9-8. In the lab, the files to 200 phones reach 1.8 of 20 Mbit/s, against 0.5 to 1.4 before. In the simulator they reach 0.26 of the link.
- **Test:** `tests/lab/test_demo.py`, `LinkRestrictionTest.CrewMembersFileRegainsItsRateAfterAFailoverToALinkWithStalls`, `LinkEstimatorTest.FilesRegainHalfOfTheirRateASecondAfterAQueue`.
