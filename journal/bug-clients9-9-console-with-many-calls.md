# clients9-9: silent calls made a console lose its speakers

- **Found by:** an independent test of the clients and connectors.
- **Symptom:** With 800 silent calls, the session got 3 to 5% of the frames of 16 speakers, and took 1.1 cores.
- **Cause:** Each call had a thread, and every frame woke all of them.
- **Fix:** The Endpoint passes frames to the session. See [session-without-threads.md](session-without-threads.md).
- **Cost:** The audio library needs the Roamlink library of its own release.
- **Test:** `test_calls_add_no_thread`.
