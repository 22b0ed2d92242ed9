# field2-4: blocks of 1,024 samples discarded timely frames

- **Found by:** an independent test of cases from public bug reports.
- **Symptom:** On a path of 72 ms, as few as 1 of 500 delivered frames was heard.
- **Cause:** A block that lacked a few samples concealed 20 ms, and the frame behind that was skipped.
- **Fix:** A frame interrupts concealment, with a crossfade. See [one-deadline-playout.md](one-deadline-playout.md).
- **Cost:** A copy of the decoder's state for each gap.
- **Test:** `PlaybackStreamTest.PlaysEveryTimelyFrameAtAnyBlockSizeRatePhaseAndPacking`.
