# A version mismatch with 0.1.0 was reported as `peer_unreachable`

- **Found by:** The operations tester (a model).
- **Symptom:** The call failed after 10 s, and nothing was logged.
- **Cause:** Only a handshake response named a mismatch, and 0.1.0 sends none.
- **Fix:** If the handshake times out and the peer's record has the format that only wire version 1 writes, the call
  closes with `unsupported_version` and the peer is named. This needs the pool.
- **Test:** `WireVersionTest.CalleeThatRegisteredWithVersion1IsNamed`.
- **Cost:** None measured.
