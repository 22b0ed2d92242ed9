# limits-7: a flood of small TCP frames silenced calls

- **Found by:** the limits tester (a model).
- **Symptom:** 8 Mbit/s of 1-byte frames from a host without keys silenced every call on the TCP fallback.
- **Cause:** The one thread of `StreamGateway` made a UDP send for each frame, 16,384 for one read.
- **Fix:** The gateway verifies relay tags, and filters replays. Authentic requests earn a connection credit.
  Connections without credit take turns in slices of 1 ms, least debt first, and forward at most 64 unverified
  frames per read.
- **Test:** `StreamGatewayTest.DropsUnverifiedAndReplayedFramesButNoAuthenticOne`.
- **Cost:** One key derivation and one tag check per relayed frame on TCP.
