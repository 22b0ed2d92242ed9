# limits-19: replayed control datagrams were not counted, and two were answered (partly open)

- **Found by:** the limits tester (a model).
- **Symptom:** Of 10 replayed initiations, bind responses and proof requests each, none was counted. Initiations and proof
  requests were answered.
- **Cause:** An initiation was forgotten after 10 s, a proof request had no unique field, and a response that matched no
  request was dropped silently.
- **Fix:** A device remembers its last 4,096 confirmed initiations, also across a restart, and the cookies of its last 1,024 proof requests, and
  counts every bind response that matches no outstanding request.
- **Test:** `CallLifecycleTest.ReplayedControlDatagramsAreCountedAndNotAnswered` and
  `InitiationFromBeforeARestartIsCountedAndNotAnswered`.
- **Cost:** At most 40 kB, and a background write of up to 32 kB per incoming connection. `replayed` also counts late bind responses.
- **Remainder:** The first replay of a beacon or a proof request after a restart, or of any datagram beyond those limits, is
  answered and not counted. An initiation that was never confirmed is answered again, because its sender may be retrying.
  No session results. A timestamp would need synchronized clocks or a durable counter for each peer.
- **Later:** Fixed; see [replay-memory.md](replay-memory.md).
