# An emergency call on a slower path yielded to low-priority calls (partly fixed)

- **Found by:** the storm tester (a model).
- **Symptom:** After a move, the emergency call lost more audio than the low-priority calls that filled its link.
- **Cause:** Each sender yielded only when its own frames were late, so the queue settled where it shut out the slowest path.
  The emergency call also withheld frames for a queue that it had measured a round trip earlier.
- **Fix:** A low-priority talkspurt at its minimum bitrate is now refused at once at 10 to 30 ms of queue, and
  retries after 5 to 8 s. An emergency call sends every frame. Its gap was 300 to 320 ms in three runs of
  prototypes.
- **Test:** `ElasticCallTest.OnlyLowPriorityIsRefusedForAQueueThatItsDeadlineTolerates` and
  `EmergencyFramesAreSentIntoAQueueThatExceedsTheirDeadline`.
- **Cost:** The burst of a failover can refuse every low-priority talkspurt for 5 to 8 s, although the link has room for them.
- **Open:** The queue of the first round trip, before any sender has feedback, keeps the gap at the limit of 300 ms.
