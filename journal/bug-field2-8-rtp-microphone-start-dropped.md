# field2-8: each call lost its first seconds from ffmpeg

- **Found by:** an independent test of cases from public bug reports.
- **Symptom:** With another payload type than the bridge's, a median of 2.3 s was dropped.
- **Cause:** The proof needed an exact timestamp step, and ffmpeg takes its timestamps from the system clock.
- **Fix:** Any run of up to 8 packets may be off by a quarter of its duration.
- **Cost:** The packets of the run stay queued as delay until a pause.
- **Test:** `RtpReceiverTest.AcceptsAnotherPayloadTypeWithInexactTimestamps`.
