# Pairing made every second frame late after a failover (partly fixed)

- **Found by:** the simulation analyst (a model).
- **Symptom:** Seeds 813592, 826068 and 830845.
- **Cause:** After a restart of the budget, pairs of fixed frames needed no margin. The sender also judged by its own clock
  estimate, which can differ from the receiver's by 20 ms.
- **Fix:** Only a measured queue waives the margin. Feedback says when a frame would have been late in a pair, and the sender then
  stops unless it measures a queue.
- **Test:** `tests/endpoint/frame_timing_test.cc`, `PairLeavesRoomForAShortDelayAfterAFailover`.
- **Cost:** A wire change. Slow paths pair less after a move: 1.29 times the bytes of SRTP in `peak_tower_failure`, against 1.28.
- **Open:** Seed 3100392 of the [seed gate](seed-gate.md): pairs continue on a path of 72 ms with a short queue, and stop only
  after a round trip.
