# An emergency call filled its own uplink

- **Found by:** the tester of the fixes (a model).
- **Symptom:** Alone on an uplink of 46 to 52 kbit/s, an emergency call with fixed frames delivered 1 to 66% of them, and a call with
  high priority 25 to 85%.
- **Cause:** An attempt at storm-10 sent every emergency frame into a queue that made it late, so the call's own queue never drained.
- **Fix:** That is undone. An emergency call only probes a queue more often than other calls do.
- **Test:** `ThinLinkTest.EmergencyCallDrainsItsOwnQueue`.
