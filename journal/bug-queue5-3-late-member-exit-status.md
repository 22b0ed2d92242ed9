# queue5-3: `call` exited with 1 although an offline member had joined later

- **Found by:** a tester of the commands (a model), by reading the code.
- **Symptom:** The command ended by calling a member unreachable that had taken part.
- **Cause:** A connection withdrew only an earlier `declined`.
- **Fix:** It also withdraws `peer_unreachable` and `unknown_peer`.
- **Test:** `test_offline_member_that_joins_later_is_no_failure`.
