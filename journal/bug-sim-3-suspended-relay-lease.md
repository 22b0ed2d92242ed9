# A transfer stayed behind a suspended relay lease

- **Found by:** A model that traced failing fuzz seeds of the simulator.
- **Symptom:** In seeds 3326702, 3324978 and 3328686 a transfer made no progress on a lossy link.
- **Cause:** One lost packet suspends the lease of a slow transfer. During the recovery only the background search
  lifted that, after 480 ms and with an exchange of four packets.
- **Fix:** A connection with a transfer challenges a suspended relay lease itself, one at a time and with a backoff.
- **Test:** `ConnectionLeaseTest.TransferChallengesItsSuspendedLeasesItself`.
- **Cost:** None measured.
