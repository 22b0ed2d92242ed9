# field2-10: two RTP sources replaced each other

- **Found by:** an independent test of cases from public bug reports.
- **Symptom:** The source changed 2 to 6 times in 7 s.
- **Cause:** Two packets took over whenever no packet was queued, as between two bursts.
- **Fix:** A source takes over only when the current one's audio has run out. One that has sent beside it waits for as long a pause, up to 0.5 s.
- **Cost:** Such a source loses up to 0.5 s after the first has ended.
- **Test:** `RtpReceiverTest.KeepsTheFirstSourceWhateverTheBurstsJitterAndDurationsOfBoth`.
