# clients9-15: a recording blocked other threads

- **Found by:** an independent test of the clients and connectors.
- **Symptom:** `end_talkspurt` waited 2.7 s.
- **Cause:** The recording slept while it held the capture's lock.
- **Fix:** It holds the lock only for each block of 20 ms. Recordings wait only for each other.
- **Cost:** Live samples that are written during a recording alternate with its blocks.
- **Test:** `CallAudioTest.ARecordingBlocksNeitherLiveSamplesNorTheEndOfATalkspurt`.
