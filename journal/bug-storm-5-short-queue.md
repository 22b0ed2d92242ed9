# A full link with a short queue refused nothing

- **Found by:** the storm tester (a model).
- **Symptom:** Phones offered 1.7 times the rate of the link for as long as they talked.
- **Cause:** A short drop-tail queue neither keeps growing nor makes frames late, and loss never refused.
- **Fix:** A queue with excess loss for 0.6 s at the minimum bitrate refuses talkspurts.
- **Test:** `LinkBudgetTest.RefusesForAShortQueueOnlyIfItDropsManyPackets`.
- **Cost:** None measured.
