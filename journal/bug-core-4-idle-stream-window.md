# core-4: idle stream window

- **Found by:** the core tester (a model).
- **Symptom:** Three idle streams limited a file to 256 KiB per round trip.
- **Cause:** They kept the whole shared receive window.
- **Fix:** A stream without a new byte for 1 s returns all but the minimum window.
- **Test:** `StreamWindowTest.IdleStreamsLeaveTheWindowToAFile`.
- **Cost:** A stream that bursts after a pause may have to send some bytes again while files hold
  the window.
