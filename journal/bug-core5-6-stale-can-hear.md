# core5-6: `can_hear` stayed false for a listener that had received the whole talkspurt

- **Found by:** the fifth core tester (a model).
- **Symptom:** After an outage, a talkspurt of 0.8 s without `ends_talkspurt` arrived whole, and `can_hear` turned false.
- **Cause:** The report on its first frame covered the earlier losses, and only a marked end or 1 s of frames caused another.
- **Fix:** An end that the sender infers causes a report too.
- **Test:** `FanOutTest.ListenerCanHearAfterAShortUnmarkedTalkspurtThatFollowsAnOutage`.
- **Cost:** At most one more feedback packet for each unmarked talkspurt.
