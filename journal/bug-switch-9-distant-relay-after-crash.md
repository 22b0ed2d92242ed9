# switch-9: A path of 82 ms delivered few frames after the near relay's crash

- **Found by:** Repeats of `test_call_continues_through_a_distant_relay`, which switch-6 lists as failing only on a busy machine.
- **Symptom:** In 6 of 16 runs on 8 busy cores, the listener got 14 to 102 of 150 frames. The test expects 135.
- **Cause:** Just before the crash, the speaker tried the near relay, and two packets arrived in 53 ms. No answer took that relay. They lowered the
  proven upper bound by 30 ms and its midpoint by 15 ms. That midpoint counts against a common server until a symmetric route is confirmed, which took
  3 to 4 s. The margin was in effect 31 ms, so frames of 82 ms expired. The load only decided whether the trial preceded the crash.
- **Fix:** A common server may raise the offset to the midpoint of the round trips alone. A later round trip must first prove the lower bound again, which rules
  out a step, and the fast packet must not beat the links' delays to its relay. The offset is then at most what it was without that packet.
- **Tried:** Limiting the offset by the pool delays of both ends left 5 of 16 runs failing. The speaker's homes were all distant, so its pool delay exceeded its
  delay to the listener's near relay. That part counts only if the speaker has measured the relay.
- **Test:** `PeerClockTest.PacketThroughANearerRelayCostsNoFramesAfterARoundTrip`. The two tests after it cover a standing queue and a step.
- **Open:** Such a packet still costs the frames of one round trip, and more without a common server or the pool's time.
