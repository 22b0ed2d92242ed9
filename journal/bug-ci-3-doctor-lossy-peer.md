# doctor called a peer on a slow, lossy path unreachable

- **Found by:** a run of CI, read by the maintainer (a model).
- **How it showed:** `test_doctor_reports_the_loss_to_a_peer_beyond_the_default_deadline` failed once: with 25% loss at
  300 ms of RTT, the finding was "peer bob does not answer".
- **Cause:** The finding came from one status, taken at a moment in which no path had a lease.
- **Fix:** `doctor` waits for a status with a leased path, and keeps those paths if the status after the measurement has
  none.
- **Test:** That test, which shows the bug only in some runs.
