# A forked worker kept the state directory locked

- **Found by:** the clients tester (a model).
- **How it showed:** Reopening failed with `kAlreadyExists` while a `multiprocessing` worker existed.
- **Cause:** `flock` belongs to the open file description, which the child shares.
- **Fix:** A fork handler closes the child's copy, and `close` unlocks explicitly. `open_device_identity` keeps the
  plain lock, since an application with its own loop may fork to become a daemon.
- **Test:** `test_forked_child_does_not_hold_the_lock` in `tests/bindings/test_process_lifecycle.py`, after a close and
  after the parent's exit.
