# ci-5: the promise check took frames that a killed recorder had not read for misdeliveries

- **Found by:** CI, in one run of `test_run_on_two_machines_continues_after_one_restarts`.
- **Symptom:** `p1.right_device` for 1 to 27 frames in eight streams. Each came from the machine whose recorder was killed, in the 0.8 s before the kill.
- **Cause:** The merge assumed that a recorder reads its programs' output within 0.2 s. This one was up to 0.76 s behind.
- **Fix:** The voice probes write their own output files, as the applications do. The merge adds every timed event of those files that the killed recorder's journal lacks. No exemption grew, and the recovered frames are checked like any other.
- **Test:** `test_frames_that_only_the_programs_wrote_are_recovered`. The two-machine test also checks its history with the journal's last second removed, which reports `p1.right_device` without the fix.
