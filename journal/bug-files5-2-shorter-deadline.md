# files5-2: frames were delivered after a deadline that had been shortened

- **Found by:** a review of the library (a model).
- **Symptom:** After `set_deadline` from 2 s to 100 ms, the application could take a frame that was 500 ms old.
- **Cause:** The reorder buffer and the send queue computed a frame's expiry once, when it entered them.
- **Fix:** A shorter deadline, from either end, applies to the frames in both.
- **Test:** `DeadlineChangeTest.*`.
