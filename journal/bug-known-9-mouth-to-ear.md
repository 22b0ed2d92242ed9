# Mouth-to-ear delay reached 155 ms after a failover

- **Found by:** `bench.audio.mouth_to_ear_bench`.
- **Symptom:** Clicks were heard after up to 155 ms, against the promised 150.
- **Cause:** A frame could start as late as its deadline. The capture of a frame (20 ms), the deadline (110) and the playback buffer (20)
  leave nothing for the 6.5 ms by which Opus delays the audio.
- **Fix:** A speaker counts the codec's delay toward the deadline. Recordings are unchanged.
- **Test:** `PlayoutBufferTest.WithTheCodecDelayAsMarginNoAudioIsOlderThanTheDeadline`.
- **Cost:** A frame that could only start in the last 6.5 ms is concealed. A sound card's own latency is outside the budget.
