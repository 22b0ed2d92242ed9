# clients10-1: the bindings returned a late frame after each pause of their runtime

- **Found by:** An independent test of the bindings (a model).
- **Symptom:** After a garbage collection, or while another thread held the GIL, a waiting thread returned a frame that was 0.5 to 1.6 s old, with an age of 0.
- **Cause:** The native wait continues during the pause, takes the next frame, and then blocks at its return into the runtime.
- **Fix:** `roamlink_frame` states when its age was measured. Each binding adds the time since then, and skips a frame that is past its deadline.
- **Cost:** One clock reading on each side. The skipped frame counts as delivered in the call's statistics; its sequence number is missing, like that of a lost one.
- **Test:** `test_pauses_of_the_runtime_deliver_no_late_frames`.
