# paths-3: a silent peer was not told that a link had returned

- **Found by:** the paths fixer (a model), in fuzz seed 801351.
- **Symptom:** A gap of 720 ms after Wi-Fi failed, although LTE had been back for 3 s.
- **Cause:** The peer acknowledged a candidate set without LTE's bindings after they had returned. The announcer compared only the
  sets before and after that one, and concluded that the peer still had its routes.
- **Fix:** A link stops counting as routed when a set without its bindings is sent. The seed passes.
- **Test:** `PathRecoveryTest.SilentPeerLearnsOfALinkThatReturnsBeforeItsRemovalIsAcknowledged`.
