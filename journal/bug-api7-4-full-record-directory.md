# api7-4: `call` succeeded although the callee's `--record-dir` was full

- **Found by:** the tester of the commands and libraries (a model).
- **Symptom:** Nothing was recorded, but the caller exited with 0 and replaced `--output`.
- **Cause:** A full disk still creates the empty file, and `up` declined only if the media had not opened.
- **Fix:** That of api6-5: `up` declines after any media error.
- **Test:** `test_call_fails_if_the_recording_of_the_callee_fails`.
