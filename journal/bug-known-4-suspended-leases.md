# Talkspurts and failovers met suspended leases (three causes of many)

- **Found by:** A model that traced failing fuzz seeds of the simulator.
- **Symptom:** Seeds 488, 1000007 and 1000059, and `StressTest.CallsSurviveALinkAndARelayThatFailTogether`, had gaps
  beside a working path.
- **Cause:** Copies from a failed link suspend the leases of all relays, and their checks waited for the link to settle.
  A link that had returned silently stayed suspended although the peer reported from it. No timer noticed a lease that
  lapsed after the last packet before a silence.
- **Fix:** A speaker whose standbys all use the active relay checks the others at once, as does one whose active path is
  too slow. An urgent packet from a link without any lease resumes its relays, on the condition of a recent proof. The
  end of the active path's lease is a timeout.
- **Test:** Those seeds of the fuzz tests, and the stress test. Other causes of known-4 remain.
- **Cost:** A few more checks after a failover.
