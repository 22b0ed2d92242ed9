# paths-2: a phone without an uplink closed every gateway link at once

- **Found by:** the paths fixer (a model), in fuzz seed 3200859.
- **Symptom:** All three home servers failed briefly, and the phone lost its uplinks. Its call closed with `hold_expired` and never
  connected again, although three crewmates offered to forward.
- **Cause:** Its two links had together marked every relay as failed. A new link advertises no such relay, and a gateway link
  without bindings is closed before an answer can clear a mark.
- **Fix:** If every relay is marked, a new link advertises them all. The seed passes.
- **Test:** `RelayClientTest.NewLinkAdvertisesEveryRelayIfAllHaveFailed`.
