# The monitoring port bounded neither the size nor the duration of a request

- **Found by:** the limits tester (a model)
- **How it showed:** Unbounded memory, a blocked `/healthz`, and no exit.
- **Cause:** cpp-httplib limits only each read.
- **Fix:** A request has 16 KiB and one second from its connection's acceptance.
- **Test:** `test_monitoring_port_closes_a_request_that_never_ends` and `test_monitoring_port_closes_slow_requests`.
- **Cost:** Nothing measurable.
