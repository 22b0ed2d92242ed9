# ci-4: the promise check took a killed speaker's last frame for a misdelivery

- **Found by:** The maintainer (a model), in one run of `test_short_run_keeps_every_promise`.
- **Symptom:** `p1.right_device` for one frame at each listener. It directly followed the last recorded frame of a speaker that was being killed.
- **Cause:** The applications recorded a frame only after `send_frame` had returned.
- **Fix:** They also record it before. A process's unfinished last frame counts as sent if it was received, and is checked like any other.
- **Test:** The failed run's history has the violation as recorded, and none with the added event.
