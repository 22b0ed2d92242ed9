# A call is silent for up to 50 s after the listener's nearest relay crashes (open)

Fixed with the clock of [device-clock.md](device-clock.md). The rest of this entry describes `ClockOffset`, which it replaced.

- **Found by:** the tester of the group fixes (a model).
- **Symptom:** With servers at 1 and 16 ms, no frame is delivered on a working path of 82 ms. A new call works.
- **Cause:** Both estimates are the middle of one direction of 52 ms and one of 82, and the bound from the lost relay widens only by drift.
  The remaining path seems to take 97 ms. The listener's round trips count as mixed while a home relay is missing, so they raise no bound.
- **Tried:** Lowering the speaker's lower bound after relayed round trips without a queue. The call stayed silent, and two fixed seeds
  failed, so it was undone. The listener would have to trust round trips through two different relays, which causes checks-4.
- **Test:** `tests/known_issues/test_nearest_relay_crash.py`.
