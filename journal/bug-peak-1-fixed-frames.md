# Calls with fixed frames do worse in the peak than before these fixes (open)

- **Found by:** a measurement of the fixes' cost (a model).
- **How it showed:** At scale 0.1, `peak_tower_failure` went from 0.960 on time and a gap p99 of 1,360 ms to 0.939 and
  4,080 ms, and `peak_nat_rebind` from 0.973 and 480 ms to 0.960 and 1,540 ms. `peak_elastic` is no worse.
- **Cause:** In the tower failure, several fixes each add load to nearly full links. In 72 runs with random halves of 18
  changes switched off, the on-time ratio gained 0.0030 without the receiver's objection to pairs, 0.0030 without the
  pair margin, 0.0026 without the slow-peer verdict, 0.0022 without the reported receiver margin and 0.0015 without the
  timer of a deferred frame (standard error 0.0006). The NAT rebind was not traced.
- **Fix:** None yet. Ignoring the objection on a full link gained 0.0028 but partly undid sim-10. No slow-peer verdict
  for 15 s after a move gained 0.0020, weakened calls-7 and failed a fixed seed. Neither shortened the gaps. The fixes
  stay, because the bugs that they remove lose frames on idle links in plain use, and these cases already broke the 300
  ms.
- **Test:** `tests/known_issues/test_peak_with_fixed_frames.py`, which is expected to fail.
