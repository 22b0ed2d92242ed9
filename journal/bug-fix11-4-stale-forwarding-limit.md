# fix11-4: a past queue of a standby gateway limited a later failover

- **Found by:** the tester of the gateway fixes (a model).
- **Symptom:** A call that moved to a talking gateway's idle uplink lost up to 162 of 600 frames.
- **Cause:** The fix of fix7-2 let checks cause cuts. A cut starts from the recent rate, which on a standby is almost 0.
- **Fix:** That part is undone: only media, or other traffic above the lowest limit, causes a cut.
- **Test:** `GatewayTest.PastQueueOfAStandbyDoesNotLimitALaterFailover`. If every datagram may cause a cut, 6 of its 12 runs fail.
