# core-7: retained connection

- **Found by:** the core tester (a model).
- **Symptom:** After a sender's restart, the receiver kept checking a connection without sessions.
- **Cause:** A new handshake cleared the session's flag, but not the connection's, so nothing
  released it.
- **Fix:** The flag survives a new handshake.
- **Test:** `ReceiverStorageTest.ReleasesAPeerWhoseNewHandshakeEndedItsAttempts`.
- **Cost:** None.
