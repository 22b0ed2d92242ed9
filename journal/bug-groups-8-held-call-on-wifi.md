# groups-8: one lost announcement ended a call on a Wi-Fi without servers

- **Found by:** the groups tester (a model).
- **Symptom:** `hold_expired` after 37 s on a working Wi-Fi.
- **Cause:** A held connection repeated only registry lookups and mesh solicitations.
- **Fix:** `MemberClient` also queries the other local links, at least every 4 s.
- **Test:** `LocalDiscoveryTest.HeldCallFindsItsPeerOnAWifiWhoseAnnouncementsWereLost`.
- **Cost:** Multicasts while a call is held, within the budget of the link.
