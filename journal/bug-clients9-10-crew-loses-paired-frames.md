# clients9-10: listeners discarded every second frame of a crew

- **Found by:** an independent test of the clients and connectors.
- **Symptom:** On clean LTE, some of six listeners played 9 to 60 of 300 delivered frames.
- **Cause:** The first frame of a pair missed its block and was concealed. It was then skipped because the second was due, which restored the same phase.
- **Fix:** No timely frame is skipped; the delay grows instead. See [one-deadline-playout.md](one-deadline-playout.md).
- **Cost:** Such a crew hears frames up to 16 ms later with blocks of 20 ms.
- **Test:** `PlaybackStreamTest.PlaysEveryTimelyFrameAtAnyBlockSizeRatePhaseAndPacking`, `PlayoutReportTest.PackingLeavesThePlayoutsMargin`.
