# fix21-1: a bridge without `up` forwarded every frame twice

- **Found by:** the tester of the call fixes (a model).
- **Symptom:** In a crew of three bridges, one got 100 datagrams for 50.
- **Cause:** With the fix of clients7-1, a caller's bridge also fed a merged group, but its own group's frames bypass the copy filter.
- **Fix:** The fix of clients7-1 is reverted: a bridge merges no call.
- **Test:** `test_bridge_without_up_forwards_no_frame_twice`.
