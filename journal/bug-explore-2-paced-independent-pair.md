# explore-2: a silent call checked its only independent pair last

- **Found by:** The model that fixed core4-6, in the simulator.
- **Symptom:** With relays too slow for the deadline, a gap of 340 ms in 2 of 1,000 runs if Wi-Fi failed 1 s after LTE came up, and of up to 640 ms after 0.7 s.
- **Cause:** The new link's first tokens went to the announcement and to pairs with Wi-Fi, so the pair of the two LTE links waited for about a second.
- **Fix:** The first check of a pair that shares no failure domain with a healthy active path is not paced. The longest gaps of those runs are now 40 and 260 ms.
- **Test:** `DistantPoolTest.TalkspurtStartsAtFailureOneSecondAfterNewLinks`.
- **Cost:** One unpaced check per such pair.
- **Open:** The announcement of a silent call still takes up to 0.7 s. Failures within that time were not measured.
