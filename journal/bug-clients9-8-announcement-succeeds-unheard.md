# clients9-8: the announcement example succeeded after a decline

- **Found by:** an independent test of the clients and connectors.
- **Symptom:** It exited with 0.
- **Cause:** It read no event after the connection, which precedes a decline.
- **Fix:** It reads the events after the recording, and fails if the call has closed.
- **Cost:** It runs 1 s longer.
- **Test:** `test_announcement_example_fails_if_it_is_declined`.
