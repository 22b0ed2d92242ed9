# clients9-1: frames were played 130 ms late after a stall of the reader

- **Found by:** an independent test of the clients and connectors.
- **Symptom:** After a stall of 150 ms, over half a second of audio left `read_samples` at an age of 230 to 250 ms.
- **Cause:** Deadlines were compared with a sample clock that took any lag of up to 200 ms for a burst.
- **Fix:** A block is dated by the real clock, less only the lag of the device's earlier bursts. See [one-deadline-playout.md](one-deadline-playout.md).
- **Cost:** The frames that expire in a stall are lost.
- **Test:** `PlaybackStreamTest.AStallLosesOnlyTheFramesThatExpireInIt`.
