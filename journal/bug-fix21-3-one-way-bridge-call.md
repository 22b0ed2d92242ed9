# fix21-3: an accepted bridge call carried one direction

- **Found by:** the tester of the call fixes (a model).
- **Symptom:** The caller received nothing, and exited with 0.
- **Cause:** With the fix of clients7-1, the callee accepted the call but sent only on its own, which the caller's `up` kept.
- **Fix:** The fix of clients7-1 is reverted: a bridge merges no call.
- **Test:** `test_bridge_call_to_a_bridge_without_up_fails`.
