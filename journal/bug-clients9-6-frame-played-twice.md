# clients9-6: speech on a group call and a call of two was played twice

- **Found by:** an independent test of the clients and connectors.
- **Symptom:** The gain was 1.99.
- **Cause:** The session did not know the peer of a call of two, so it searched for no copy.
- **Fix:** The Endpoint passes the peer's name with each frame.
- **Cost:** None.
- **Test:** `CallAudioTest.PlaysOneCopyOfAFrameOnAGroupCallAndACallOfTwo`.
