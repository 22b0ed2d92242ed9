# core11-4: a gateway moved its client's call late when one of its two uplinks failed silently

- **Found by:** an independent test of the call core, in the lab.
- **Symptom:** Gaps of 580 to 1,540 ms in 6 of 6 runs. A signalled failure cost 60 to 80 ms.
- **Cause:** Forwarded flows fed no failure detector. The gateway moved the client only after its own proofs had timed out three times.
- **Fix:** None yet. In one attempt, the gateway timed its clients' requests for flow reports and their bind requests. 50 ms after an answer
  was due, it sent its proofs on all uplinks, and moved the clients with voice if only another uplink answered. The gaps were 100 to 200 ms in
  virtual time (18 runs) and 160 to 180 ms in the lab (6 runs). It was left out because two rows of the seed gate rose above their limit by one:
  `unexplained_loss` of basic seed 3972, and `call_stuck` of seed 3000100 with hidden clock steps. Neither was traced. The attempt is commit b8134682, which 6a8edc22 reverts.
- **Test:** tests/known_issues/test_gateway_uplink_failover.py, which is expected to fail.
