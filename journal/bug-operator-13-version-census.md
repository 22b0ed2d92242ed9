# `pool status` kept counting upgraded phones under version 1

- **Found by:** the operator tester (a model)
- **How it showed:** The count never reached 0.
- **Cause:** A refused phone asks all of its homes, and an upgraded one only one.
- **Fix:** A replicated update also updates the count, and only a phone's replicas count it while it is refused.
- **Test:** `VersionTest.UpgradedDeviceIsNotCountedUnderItsEarlierVersion`.
- **Cost:** Nothing measurable.
