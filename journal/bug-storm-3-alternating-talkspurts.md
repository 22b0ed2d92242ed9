# Talkspurts to several peers evaded refusal (partly fixed)

- **Found by:** the storm tester (a model).
- **Symptom:** An emergency call delivered 19 to 24% of its frames.
- **Cause:** Only a path's budget could refuse, and each path timed the queue from the start of its own talkspurt.
- **Fix:** The local link times a queue that packets to several peers meet, and its budget refuses too. The emergency call now
  delivers 40%, against about 80% when each phone talks to one peer; the rest was not traced.
- **Test:** `LinkBudgetTest.RefusesShortTalkspurtsToSeveralPeersBehindOneQueue`.
- **Cost:** More talkspurts are refused on a full link.
