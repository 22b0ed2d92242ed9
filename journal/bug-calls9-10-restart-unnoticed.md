# A speaker did not notice that its listener had restarted

This covers calls9-10 and groups9-10.

- **Found by:** independent tests of two-party and group calls.
- **Symptom:** After a quick restart of the listener, the speaker talked for 6 s without an event.
- **Cause:** Relays reported the frames as undeliverable, but probes as deliverable, since a probe names no connection. Each such report ended the recovery before
  its check of the peer began.
- **Fix:** Once the primary's media is undeliverable, only the peer's answer or a report of delivered media ends the recovery.
- **Cost:** None measured.
- **Test:** `SilentListenerTest.QuickRestartClosesTheCallWithinASecondAndAHalf`.
