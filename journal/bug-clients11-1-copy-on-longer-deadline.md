# clients11-1: speech on two calls with different deadlines was played twice after a loss

- **Found by:** an independent test of the clients and connectors.
- **Symptom:** With deadlines of 110 ms and 2 s, the 1.5 s after an outage of 300 ms were played again 1.9 s later, over the live speech.
- **Cause:** Behind a lost frame, the long call holds its frames almost until their deadline. The mixer knew only the last 8 played frames, and forgot those with an idle buffer.
- **Fix:** `PlayoutHistory` keeps what each source has played for the longest deadline, apart from its buffer. Each common frame gives the offset between the two calls' sequences.
  With it, a copy is also found after the estimate of the peer's clock has changed, and a frame that the short call lost is not played after its successors.
- **Rejected:** The bridge's `FrameCopyFilter` admits the first copy, whereas the mixer must prefer the shortest deadline. Dropping every frame older than the last played one would lose speech that was sent only on the long call.
- **Cost:** About 3 kB for each source, until a new one appears after 10 minutes of its silence. Two sessions of one device that both send digital silence pass for one stream, so a loss on the short call can then skip as many frames of the long one.
- **Test:** `AudioMixerTest`.
