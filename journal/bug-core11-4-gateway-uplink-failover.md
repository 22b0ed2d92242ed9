# core11-4: a gateway moved its client's call late when one of its two uplinks failed silently

- **Found by:** an independent test of the call core, in the lab.
- **Symptom:** Gaps of 580 to 1,540 ms in 6 of 6 runs. A signalled failure cost 60 to 80 ms.
- **Cause:** Forwarded flows fed no failure detector. The gateway moved the client only after its own proofs had timed out three times.
- **Fix:** `UplinkMonitor` times the requests for flow reports and the bind requests of clients with voice. If no relay has answered
  50 ms after the uplink's RTT, the gateway sends its proofs on all uplinks. If only another uplink answers, those clients move there,
  and the failed uplink starts its probation. A peer's packets count as no answer, because they outlast a failure of the outbound direction.
  The gaps are 100 to 200 ms in virtual time (18 runs), and 160 to 180 ms in the lab (6 runs).
- **Not chosen:** Feeding the gateway's `LinkHealth`. It declares a failure 150 ms after the same evidence, which leaves no time to bind again.
- **Cost:** One round of proofs on each uplink when two reports in a row are missing. A stall of an uplink for two RTTs and 70 ms moves the
  calls to the other one, which may be metered.
- **Test:** `GatewayTest.IdleGatewayMovesACallOffAnUplinkThatFailsSilently`.
