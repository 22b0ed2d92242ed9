# field2-13: a change of codec had no warning

- **Found by:** an independent test of cases from public bug reports.
- **Symptom:** The call fell silent with no event.
- **Cause:** Any other payload type of the current SSRC counted as a telephone event.
- **Fix:** Only payloads of up to 13 bytes are dropped without a warning.
- **Cost:** None.
- **Test:** `RtpReceiverTest.WarnsIfASourceChangesItsCodec`.
