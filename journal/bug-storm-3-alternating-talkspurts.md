# Talkspurts to several peers evaded refusal

- **Found by:** the storm tester (a model).
- **Symptom:** An emergency call delivered 19 to 24% of its frames.
- **Cause:** Only a path's budget could refuse, and each path timed the queue from the start of its own talkspurt.
- **Fix:** The local link times a queue that packets to several peers meet, and its budget refuses too. That gave 40%, because a
  refusal still waited until frames had been late for 1.5 s.
  A low-priority call that has been at its minimum bitrate for 0.6 s is now refused at once at 10 to 30 ms of queue, and
  retries after 5 to 8 s. The emergency call delivered 84% in the lab.
- **Test:** `LinkBudgetTest.RefusesShortTalkspurtsToSeveralPeersBehindOneQueue`,
  `ElasticCallTest.OnlyLowPriorityIsRefusedForAQueueThatItsDeadlineTolerates`, `tests/lab/test_emergency_beside_short_talkspurts.py`.
- **Cost:** More talkspurts are refused on a full link.
