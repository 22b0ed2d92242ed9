# Further gaps after a failover to a gateway with a slow uplink (open)

- **Found by:** an independent review of the round's fixes.
- **Symptom:** With 70 ms one way on the gateway's uplink, a call loses about 7 frames one to three times in the seconds after the failover.
- **Suspected cause (from the code):** The speaker tries another relay, and its handover names the dead link as suspended. Rule 4 of P1 then limits the gateway link
  at that relay to 300 ms from its last answer. A proof and the first report take 280 ms of that.
- **Tried:** Applying the shared unanswered media to probes and to flow reports. One run still lost 7 frames once; one run without it lost 7 frames and 1.
- **Not tried:** A handover that distinguishes a link that another relay has suspended from one that a direct path has, so that only the latter is shared.
- **Test:** `tests/known_issues/test_gaps_after_failover_to_gateway.py`, expected to fail.
- **Also with 45 ms:** 1 of 19 runs on 8 busy cores lost two single frames, 4.7 s after the failure. That was not traced, and the case is marked too.
