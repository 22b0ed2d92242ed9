# core5-4: a group call lost a frame that was sent after silence, just before `close`

- **Found by:** the fifth core tester (a model).
- **Symptom:** On lossless relayed paths, no listener got the frame.
- **Cause:** The hang-up overtook the shared packet, and a listener without a recent frame closed the call at once.
- **Fix:** A member's call stays open for one deadline after its hang-up. It gets no frame or key in that time, and the
  speaker replaces its key before the next frame.
- **Test:** `FanOutTest.FrameAfterSilenceArrivesAlthoughTheCallClosesAtOnce`.
- **Cost:** A silent member's departure, or the end of the call, is reported one deadline later, as a talking one's was.
