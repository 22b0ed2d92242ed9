# api5-8: an Endpoint of `call` answered a listed peer, although the manual said that it declines

- **Found by:** a tester of the commands (a model).
- **Cause:** The manual was wrong. Release 0.2.0 documents crews in which every member runs `call`, and those need it.
- **Fix:** docs/cli.md names the exception.
- **Test:** `tests/cli/test_crew_calls.py` covers merged calls.
