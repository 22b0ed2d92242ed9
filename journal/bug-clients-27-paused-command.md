# clients-27: pausing the first command held another's call

- **Found by:** the clients tester (a model).
- **Symptom:** After Ctrl-Z or SIGSTOP of the command that had started the Endpoint, other commands' calls were held.
- **Cause:** That Endpoint ran in the first command's process.
- **Fix:** `call`, `send` and `status --watch` run it in a child process with its own session. The child of a killed command
  keeps `control.sock` for a moment, so a new command first sends `ping`, and takes a closed connection for no Endpoint.
  It also keeps `endpoint.lock`, which a tester of this fix (a model) saw refuse an application, so `Endpoint::open` waits up to
  1 s for that (`test_endpoint_waits_for_the_lock_of_an_exiting_process`).
- **Test:** `test_paused_first_command_stops_no_other_call`, `test_paused_watch_stops_no_other_command` and
  `test_up_starts_while_the_endpoint_of_a_killed_command_exits`. The fault tests that paused `call` to pause its Endpoint now
  pause both processes.
- **Cost:** Ctrl-Z on `send` does not pause its upload, nor on `call` its audio, as beside `up`. A command that finds a
  paused `up` waits 1 s longer.
