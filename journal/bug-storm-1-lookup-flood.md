# Lookups filled the fallback link after a crew's move

- **Found by:** The storm tester (a model).
- **Symptom:** Calls were silent for 2 to 7 s, 8 s after the move.
- **Cause:** Silent connections stayed held (storm-12), each looked its peer up, and a queue of 40 ms triggered up to 18
  fast retries per lookup.
- **Fix:** A connection's own lookups get no fast retries and a timeout of at least 500 ms. Those of a held connection
  take a token of the link's pacer, as exploration.
- **Test:** `CaseTest` with `crew_move_with_silent_calls.toml`.
- **Cost:** If a server is down, `unknown_peer` can be reported up to about 1 s later.
