# fix11-1: a trial replaced a working standby with a slower one

- **Found by:** the tester of the gateway fixes (a model).
- **Symptom:** A call with a deadline of 300 ms lost its standby of 210 ms to one of 660 ms, and was silent after a failover.
- **Cause:** The fix of fix9-1 closed a link above 190 ms to try another crewmate, whatever the deadline.
- **Fix:** A trial takes only a free slot, and the slower link is released afterwards.
- **Test:** `GatewayTest.LongDeadlineCallKeepsItsGatewaysBesideSlowerCrewmates`.
- **Cost:** A phone with two slow gateways replaces them only by crewmates with at most 100 ms, as before that fix.
