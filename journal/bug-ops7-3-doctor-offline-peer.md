# `doctor` called an offline peer reachable

- **Found by:** the operator tools tester (a model)
- **How it showed:** After an earlier call, it warned of 100% loss and exited with 0.
- **Cause:** If no lease was left after the measurement, it reported those of the idle connection from before it.
- **Fix:** It waits up to 4 s for a new lease, and reports that status.
- **Test:** `test_doctor_reports_offline_peer_of_an_idle_connection`.
- **Cost:** Those 4 s, for an offline peer.
