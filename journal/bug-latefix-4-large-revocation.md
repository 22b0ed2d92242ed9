# Revoking hundreds of phones at once interrupted calls on a shared link

- **Found by:** the tester of the late fixes (a model)
- **How it showed:** With 30 idle phones behind 1 Mbit/s, a call had a gap of 360 to 500 ms.
- **Cause:** A delta had to fit one chunk, so each phone fetched the whole map. All began at full speed, and slowed down only after they had built a queue.
- **Fix:** Deltas for phones have any size. After a notice that changes no placement, a phone pauses at random between chunks, and speeds up while it measures no queue. The gap is now 20 ms.
- **Test:** `RevocationCountTest`, `LargeMapTest.DeviceDownloadsOnlyTheChangeOfLargeMap`.
- **Cost:** On an idle link, a change of more than 40 revocations arrives later: by 0.5 s on average for 300, and at most about 3 s for any number.
