# The detection of a symmetric NAT counted as a NAT rebind

- **Found by:** the tester of the listed seeds (a model), who saw that the NAT rebind fix of [peak-1](bug-peak-1-fixed-frames.md) made seed 4000019 fail,
  and seed 3000078 fail another check.
- **Symptom:** Without any rebind, a call restarted at its minimum bitrate, and its link had no spare capacity for copies and exploration for 8 s.
- **Cause:** A link advertises the address that the first of its home relays observes. If another relay answers earlier, that
  port changes behind a symmetric NAT, in the update that first shows the NAT to be symmetric. The comparison used only the earlier type of the NAT.
- **Fix:** A new port is no rebind if the NAT is symmetric before or after the update. Peers are still told of it.
- **Test:** `ElasticWorkloadTest.LateDetectionOfASymmetricNatKeepsTheBitrate`, and both seeds.
- **Cost:** Of 9,000 fresh fuzz seeds, 475 fail, against 478 before. The three that fail only now also fail without any restart of the budget.
  In one region, the on-time ratio stays 0.9764 in 24 seeds of `peak_nat_rebind`, and 0.9652 in 60 of `peak_tower_failure`.
- **Tried:** Undoing the restart returned the gap p99 of `peak_nat_rebind` from 460 to 720 ms. Applying the rule to announcements and to the
  peer's routes too left the new check of seed 3000078 failing.
