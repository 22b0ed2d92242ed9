# A waiting `pool remove` succeeded when its removal was cancelled

- **Found by:** the tester of the pool's fixes (a model)
- **How it showed:** It exited with 0 while the named servers were the whole pool.
- **Cause:** Any final map counted as success, and removals had become cancellable.
- **Fix:** `pool add`, `remove` and `finish` fail as soon as the map lacks their change.
- **Test:** `test_waiting_command_fails_when_its_change_is_cancelled`.
- **Cost:** Nothing measurable.
