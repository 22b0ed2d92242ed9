# field2-2: RTP timestamp gaps became a growing delay

- **Found by:** an independent test of cases from public bug reports.
- **Symptom:** Irregular timestamps delayed a stream in real time by 0.6 to 3.5 s.
- **Cause:** Every positive gap was concealed, and no negative one was taken back.
- **Fix:** Only missing sequence numbers are concealed, and only until the next packet has waited 30 ms.
- **Cost:** A pause or a loss inside a burst is left out.
- **Test:** `RtpReceiverTest.NoTimestampsAddDelayToAStreamInRealTime`.
