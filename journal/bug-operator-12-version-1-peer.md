# A version mismatch with 0.1.0 was reported as `peer_unreachable`

- **Found by:** The operations tester (a model).
- **Symptom:** The call failed after 10 s, and nothing was logged.
- **Cause:** Only a handshake response named a mismatch, and 0.1.0 sends none.
- **Fix:** If the handshake times out and the peer's record has the format that only wire version 1 writes, the call
  closes with `unsupported_version` and the peer is named. Without the pool, the peer's beacon reveals its version. The caller
  sends a query of version 1 for that.
- **Test:** `WireVersionTest.CalleeThatRegisteredWithVersion1IsNamed` and `OutdatedNeighborTest`.
- **Cost:** Without servers, a handshake that gets no answer multicasts one more query about every 4 s.
