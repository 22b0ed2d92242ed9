# field2-1: the RTP bridge sent expired frames after a stall

- **Found by:** an independent test of cases from public bug reports.
- **Symptom:** After a stop of 5 s, FORWARD got four frames 5 s late, and 256 packets at once.
- **Cause:** The frame clock caught up, and deadlines were compared with its past times.
- **Fix:** Deadlines use the real time, and a stall of over 140 ms omits its packets. In the other direction, frames are dated by their packets' arrival, so they too expire in a stall.
- **Cost:** The timestamp jumps after such a stall.
- **Test:** `FrameClockTest`, `RtpReceiverTest.AStallOfTheReceiverAgesItsFramesAndLeavesNoDelay`.
