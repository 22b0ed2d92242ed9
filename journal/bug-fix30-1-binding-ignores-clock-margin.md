# fix30-1: after a short pause, the bindings still returned a frame that was a little late

- **Found by:** An independent test of the fix of clients10-1 (a model).
- **Symptom:** On a route of 55 and 27 ms, each pause of 72 ms gave a frame of 117 to 119 ms.
- **Cause:** The bindings compared the estimated age with the deadline, and lacked the clock's margin.
- **Fix:** A frame has its expiry time, and the bindings compare with that.
- **Test:** `test_short_pauses_of_the_runtime_deliver_no_late_frames`.
