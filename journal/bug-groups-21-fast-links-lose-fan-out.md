# Listeners on fast access links got a packet each

- **Found by:** The groups tester (a model).
- **Symptom:** Six listeners on other access points cost the speaker's uplink six streams.
- **Cause:** A short round trip alone made a direct path count as local.
- **Fix:** For fan-out, the address must also be on the link or not global.
- **Test:** `ChannelTest.ListenersOnFastAccessLinksShareOnePacket`.
- **Cost:** Those listeners now take a relay.
