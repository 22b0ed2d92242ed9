# An emergency call on a slower path yielded to low-priority calls (partly fixed)

- **Found by:** the storm tester (a model).
- **Symptom:** After a move, the emergency call lost more audio than the low-priority calls that filled its link.
- **Cause:** Each sender yielded only when its own frames were late, so the queue settled where it shut out the slowest path.
  The emergency call also withheld frames for a queue that it had measured a round trip earlier.
- **Fix:** Low-priority calls yield at a short queue, as for storm-3. Sending every emergency frame was undone (fix5-4).
- **Test:** `tests/known_issues/test_storm_emergency_call_on_slower_path_yields.py`, which is expected to fail.
- **Open:** The burst of the failover still gives a gap of 520 ms. Refusing low-priority calls for that burst gave 280 to 320 ms, but
  silenced all eleven for 5 to 8 s on a link that had room for them, so it was dropped
  (`LowPriorityIsNotRefusedForAQueueThatDrainsAtTheMinimumBitrate`).
