# groups-16: a one-way mesh failure took 1 s to move to a third phone

- **Found by:** the groups tester (a model).
- **Symptom:** Gaps of 0.8 to 1 s.
- **Cause:** The path became overdue at the arrival time of the feedback, just before the recovery started,
  and so did not count as having just failed.
- **Fix:** The active path always counts.
- **Test:** `LocalDiscoveryTest.OneWayMeshFailureMovesToAThirdPhoneWithin300Ms`.
- **Cost:** None.
