# Each key change flooded the speaker's uplink

- **Found by:** The groups tester (a model).
- **Symptom:** All listeners lost 0.5 to 1 s when anybody left, and repeatedly while an invited phone was off.
- **Cause:** Each listener got its own packets, with the call list, until it had acknowledged the new key. Every failed
  dial replaced the key.
- **Fix:** The new key leaves in one small packet per listener, ahead of the next shared packet, which already uses it.
  A listener gets its own packets only if its path goes into recovery before it has acknowledged. The key is replaced
  only if the departed call was given it.
- **Test:** `FanOutTest.KeyChangeDoesNotGiveEachListenerItsOwnPackets`, `ListenerThatMissesTheNewKeyLosesAtMost300Ms`
  and `FailedInvitationsKeepTheKey`.
- **Cost:** A listener whose key packet is lost misses frames until the speaker notices.
