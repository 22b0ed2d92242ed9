# Relayed files made lossless links lossy

- **Found by:** an independent check of histories against the promises.
- **Symptom:** Beside relayed files, phones opened TCP links and moved their calls off a clean Wi-Fi.
- **Cause:** A relay numbers trailers before its queue, which sends voice ahead of files. The listener recognized reordering only by an earlier hop time
  than that of the last arrival. Packets of one batch have the same time, so a step of −1 counted as 15 sent packets.
- **Fix:** The listener compares with the newest counted trailer. Within one hop time, only a step of 1 counts, and the next later trailer counts the rest.
- **Cost:** A gap of 16 or more is undercounted, as before.
- **Test:** `LinkMonitorTest.VoiceThatOvertakesFilePacketsAtTheRelayIsNoLoss`.
