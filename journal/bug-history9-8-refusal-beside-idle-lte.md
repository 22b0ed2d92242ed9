# Calls were refused on a thin Wi-Fi beside an idle LTE

- **Found by:** an independent check of histories against the promises.
- **Symptom:** A dispatcher's calls lost 75 to 97% of their frames to refusals.
- **Cause:** Selection left a path with a shortage only at low priority, but admission refused every call of a crew there.
- **Fix:** Any timely path ranks above one with a shortage, also one with little slack. Only a LAN or mesh keeps a call above low priority, which admission tolerates there too.
- **Cost:** Such a call may move to a metered link.
- **Test:** `LinkRestrictionTest.DispatcherMovesItsCallsFromAThinWifiToAnIdleLte`.
