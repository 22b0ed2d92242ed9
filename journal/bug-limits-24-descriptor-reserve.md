# TCP clients caused a false `port_blocked`

- **Found by:** the limits tester (a model)
- **How it showed:** All servers answered 503 at their descriptor limit.
- **Cause:** Connections could take every descriptor, so no probe was sent.
- **Fix:** They leave a quarter of the limit, at most 1,024.
- **Test:** `test_tcp_clients_leave_descriptors_for_the_monitoring_port`.
- **Cost:** Up to 512 fewer connections under a low limit.
