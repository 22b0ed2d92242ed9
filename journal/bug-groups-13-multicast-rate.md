# groups-13: simultaneous queries exceeded the multicast rate

- **Found by:** the groups tester (a model).
- **Symptom:** 34 to 68 multicasts per second with members out of range.
- **Cause:** All neighbors spent the same token at one instant, and the excess was not recorded.
- **Fix:** Queries and solicitations that a device hears cause a debt, and queries leave a reserve for the
  other beacons.
- **Test:** `BeaconClientTest.SimultaneousQueriesKeepToTheRateAndLeaveRoomForSolicitations`.
- **Cost:** The burst of queries is 168 in place of 200.
