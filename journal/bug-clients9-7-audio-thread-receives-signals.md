# clients9-7: the audio library's threads took the application's signals

- **Found by:** an independent test of the clients and connectors.
- **Symptom:** A blocked SIGTERM killed the process.
- **Cause:** Each call's thread started with its creator's signal mask.
- **Fix:** The session has no thread. See [session-without-threads.md](session-without-threads.md).
- **Cost:** None.
- **Test:** `test_calls_add_no_thread`.
