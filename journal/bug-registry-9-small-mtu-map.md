# A phone with a small MTU never got a new map

- **Found by:** the registry tester (a model)
- **How it showed:** At an MTU of 1,024, the phone kept its old map.
- **Cause:** Chunks always had 1,100 bytes.
- **Fix:** A request names its size, which falls to 400 bytes after a second without an answer. Servers, neighbors and commands share that code.
- **Test:** `DeviceMapTest.DownloadsMapOverLinkWithMtuOf576`.
- **Cost:** After a stall, the rest of a download takes 2.75 times as many round trips.
