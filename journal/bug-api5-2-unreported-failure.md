# api5-2: a queued file failed, and nothing reported it

- **Found by:** a tester of the commands (a model).
- **Symptom:** `send` timed out and said that the file stays queued. Its Endpoint lived on for another command, and the
  file failed there and left the queue.
- **Cause:** Only `up` prints events that no command follows.
- **Fix:** In other Endpoints, such a failure only stops the file (`defer_failures`), so the next `up` or `send` tries
  again. A failure that races with the end of `send` is logged.
- **Test:** `test_file_that_no_command_follows_stays_queued`.
