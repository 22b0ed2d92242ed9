# A file uses half or less of a link that delivers in bursts (open)

- **Found by:** a replay of public LTE traces in the lab.
- **Symptom:** A file uses 0.54 of the Verizon trace and 0.45 of the AT&T trace; with `--file-congestion-control delivery-rate`, 0.845 and 0.64.
  The simulator, which replays each delivery, gives 0.34 and 0.27, against 0.62 and 0.42 with a81bf76.
- **Cause:** The sender takes a pause for a queue and slows down, and keeps no queue for the next burst. The fix of
  [uplink-1](bug-uplink-1-stall-margin.md) removed the margin for stalls, because it made other phones' calls late.
- **Fix:** None; uplink-1 has the attempt with a smaller margin. A sender cannot see the calls of other phones.
- **Test:** `test_file_uses_the_capacity_between_uplink_pauses` in `tests/known_issues/test_pausing_cellular_link.py`.
- **On the second call core:** the test passes; see [file-controller.md](file-controller.md).
