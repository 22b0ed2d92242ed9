# clients9-12: late copies of RTP packets were played again

- **Found by:** an independent test of the clients and connectors, and an independent test of cases from public bug reports (field2-3).
- **Symptom:** Copies that arrived after their talkspurt repeated its words.
- **Cause:** An idle buffer took any earlier sequence number for a restart.
- **Fix:** A history of 10 s recognizes a copy by its number, timestamp and payload. See [rtp-source-selection.md](rtp-source-selection.md).
- **Cost:** A sender that repeats an identical stream, numbers included, within 2 s of its start is heard once.
- **Test:** `RtpReceiverTest.IgnoresCopiesAndReorderedPacketsAfterTheTalkspurt`.
