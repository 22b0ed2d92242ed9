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
- **Second cause, of the NAT rebind:** A phone that had found its new mapping kept sending on direct paths that the peer's NAT
  dropped, for up to 600 ms, because a congested link allows no copies. Nor did the link's budget restart, as it does after other moves.
- **Its fix:** A new mapping makes those paths overdue, and restarts the budget if the device has a call. The NAT rebind went from 0.971 and 700 ms
  to 0.9775 and 460 ms. Such a call restarts at its minimum bitrate, and a file beside it slows down as after a move. Of 23,300 fresh
  fuzz seeds, 624 failed, against 621 before; other changes lie between the two runs too.
- **Cost:** In the same three seeds, `peak_elastic` went from 0.985 and 140 ms to 0.984 and 160 ms; other changes lie between the two runs too.
- **Tried:** Ignoring every objection to pairs gained 0.008 in six seeds of the tower failure, but tripled the stuck calls and undoes
  sim-10. Waiving the pair margin and the memory of delay spikes after a move, and requiring three objections in a row, gained nothing.
  In six seeds of one region at a load of 0.68, four changes for a congested path together raised the tower failure from 0.866 to 0.894
  (0.2.0: 0.893): ignoring objections to pairs; ignoring the reported margin and a base delay above the route's; one requested check per
  second; no repeated or returned challenges. They were undone: the first loses every second frame in seed 214, the second in
  `SlowerLinkTest`, and the others fail further fixed cases. Copies in a recovery on a congested link lowered the NAT rebind's ratio by 0.013.
- **Test:** `LinkBudgetTest.OneCheckOfASilentPeerDoesNotRestoreTheShareOfTheLink`,
  `CrewMoveTest.CallsLeaveTheirDirectPathsOnceANewNatMappingIsKnown`, and `tests/known_issues/test_peak_with_fixed_frames.py`, whose tower
  failure is expected to fail.
