# A lookup on a slow link was stale although two homes were up

- **Found by:** the registry tester (a model)
- **How it showed:** Above about 460 ms of RTT, with the first home cut off from the others.
- **Cause:** A refusal became final 1 s after the start, before the other homes could answer.
- **Fix:** It becomes final no earlier than 9/4 round trips after its arrival, and within the 4 s. No further request is sent after the first second.
- **Test:** `LookupDeadlineTest.RefusalOnSlowLinkWaitsForTheOtherHomes`.
- **Cost:** Above about 150 ms of RTT, a stale answer takes longer than 1 s.
