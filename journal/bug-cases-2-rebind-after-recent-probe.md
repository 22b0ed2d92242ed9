# cases-2: a NAT rebind went unnoticed for 3 s on a link that was still heard

- **Found by:** A model that wrote simulator scenarios.
- **Symptom:** A loss burst, and a rebind 600 ms later, silenced the remote call of a phone with a call on its LAN for up to 3 s.
- **Cause:** A link that is heard is probed every 3 s at most, and the loss burst had used that probe. Packets from the LAN do not show that the bindings work.
- **Fix:** A refused probe of a link with capacity polls one relay, whose answer shows a new mapping. Audio now resumes within 261 ms in that scenario.
- **Test:** `SuccessiveFaultsTest.NatRebindsAfterLossBurstWhileLanPeerIsHeard`.
- **Cost:** At most one proof per link and 200 ms while a connection recovers.
