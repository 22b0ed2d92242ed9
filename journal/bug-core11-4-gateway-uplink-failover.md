# core11-4: a gateway moved its client's call late when one of its two uplinks failed silently

- **Found by:** an independent test of the call core, in the lab.
- **Symptom:** Gaps of 580 to 1,540 ms in 6 of 6 runs. A signalled failure cost 60 to 80 ms.
- **Cause:** Forwarded flows fed no failure detector. The gateway moved the client only after its own proofs had timed out three times.
- **Fix:** None yet.
- **Test:** tests/known_issues/test_gateway_uplink_failover.py, which is expected to fail.
