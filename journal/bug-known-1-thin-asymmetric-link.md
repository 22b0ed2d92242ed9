# Frames are up to 3 ms late on a thin link with 25 ms of asymmetry (open)

Seed 3100763 passes with the clock of [device-clock.md](device-clock.md). The rest of this entry describes `ClockOffset`, which it replaced.

- **Found by:** fuzz seeds 3100763 and 3101664. Seeds 1500691 and 3501540 have the same asymmetry and symptom, and were not traced.
- **Symptom:** Frames after 110.2 to 112.7 ms; 70 in 400 seeds of the first scenario.
- **Cause:** With transmission time, the directions differ by 28 to 31 ms, which uses the whole margin. The uplink is rarely idle, so the
  fastest packet has waited too, or is seconds old and has drifted. That adds up to 3 ms of error.
- **Tried:** 2.5 ms more margin for 20 s after a link reports an inbound queue left 6 of the 70. It dropped timely frames in two fixed seeds, and
  49 of 2,000 seeds had a stuck call instead of 41. Scaling that margin by the bound's age left 38. Following no drift behind a queue changed nothing.
- **Test:** Seed 3100763 of the [seed gate](seed-gate.md).
