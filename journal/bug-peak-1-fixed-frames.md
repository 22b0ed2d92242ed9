# Calls with fixed frames do worse in the peak than before these fixes (partly fixed)

- **Found by:** a measurement of the fixes' cost (a model).
- **How it showed:** At scale 0.1, `peak_tower_failure` went from 0.960 on time and a gap p99 of 1,360 ms to 0.939 and
  4,080 ms, and `peak_nat_rebind` from 0.973 and 480 ms to 0.960 and 1,540 ms.
- **Cause:** In the tower failure, several fixes each add load to nearly full links. In 72 runs with random halves of 18
  changes switched off, the on-time ratio gained 0.0030 without the receiver's objection to pairs, 0.0030 without the
  pair margin, 0.0026 without the slow-peer verdict, 0.0022 without the reported receiver margin and 0.0015 without the
  timer of a deferred frame (standard error 0.0006).
  In the NAT rebind, one check of a silent peer that met no queue declared the talking peer slow, which hid the link's queues and overloads
  for 15 s. In both cases, the reactions to a queue then sustained it; see [known-5](bug-known-5-recovery-sustains-queue.md).
- **Fix:** Those of known-5, and a verdict on a slow peer needs several packets in a row. The tower failure now has 0.954 and 2,620 ms,
  and the NAT rebind 0.972 and 600 ms.
- **Cost:** In the same three seeds, `peak_elastic` went from 0.985 and 140 ms to 0.984 and 160 ms; other changes lie between the two runs too.
- **Tried:** Ignoring every objection to pairs gained 0.008 in six seeds of the tower failure, but tripled the stuck calls and undoes
  sim-10. Waiving the pair margin and the memory of delay spikes after a move, and requiring three objections in a row, gained nothing.
- **Test:** `LinkBudgetTest.OneCheckOfASilentPeerDoesNotRestoreTheShareOfTheLink`, and
  `tests/known_issues/test_peak_with_fixed_frames.py`, which is expected to fail.
