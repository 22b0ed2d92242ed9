# clients11-4: the RTP bridge played comfort noise with a dynamic payload type as loud noise

- **Found by:** an independent test of the clients and connectors.
- **Symptom:** RFC 3389 packets of 9 bytes every 100 ms with a level of 57, 61 or 89 peaked at 0.67 to 1.0.
- **Cause:** The level parses as Opus of 120 ms, which fits the timestamps within a quarter, so two packets proved Opus.
- **Fix:** An unproven source with another payload type than `--rtp-payload-type` ignores packets of up to 33 bytes that begin below 128 and would be Opus of under 5 kbit/s.
- **Cost:** Such a source of real Opus starts with its first packets above that bitrate, and not with its silence. Comfort noise of 13 bytes every 20 ms would still pass.
- **Test:** `RtpReceiverTest.IgnoresComfortNoiseWithADynamicPayloadType`, and `AcceptsAnotherPayloadTypeAtTheLowestBitrate` as its control.
