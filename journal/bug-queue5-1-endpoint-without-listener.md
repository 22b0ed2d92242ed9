# queue5-1: an Endpoint kept its lock without a control socket

- **Found by:** a tester of the commands (a model), by reading the code.
- **Symptom:** If a command connected just as the owner of the Endpoint finished, all further commands were locked out until it ended.
- **Cause:** `Daemon::stop_if_unused` removed the socket, accepted the pending connection, and then stayed for it.
- **Fix:** It listens again in that case.
- **Test:** `test_endpoint_listens_again_for_a_command_that_connects_as_it_stops`.
