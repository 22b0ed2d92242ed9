# clients9-17: an RTP stream carried the previous caller

- **Found by:** an independent test of the clients and connectors.
- **Symptom:** After a crash in a call with a long deadline, 0.5 s of that call followed the next caller's `rtp_stream`.
- **Cause:** The stream counted as free while the old playout still used it.
- **Fix:** Assigning the stream ends the old playout before the event.
- **Cost:** What that had not played is lost.
- **Test:** `RtpPortTest.ThePreviousCallSendsNothingOnceItsStreamsAreRevoked`.
