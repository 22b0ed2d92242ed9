# A listener that got no frame counted as hearing

- **Found by:** an independent test of group calls.
- **Symptom:** `can_hear` stayed true, and no `ReceptionReportEvent` came, while a link dropped every frame and passed the checks.
- **Cause:** A listener reports only after a frame has arrived.
- **Fix:** When 25 frames have had no report for 2.3 s and the deadline, the speaker's check asks for one. A report without new frames then counts them all as lost.
  A timeout alone would blame the listener whenever the last report of a talkspurt is lost.
- **Cost:** One check per lost final report, or per 2.4 s of total loss.
- **Test:** `SilentListenerTest.MemberThatGetsNoFrameCannotHear`, `TotalLossDuringATalkspurtIsReported` and `LostReceptionReportIsNoLossOfFrames`.
