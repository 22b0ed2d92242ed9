# fix21-4: a group call restarted its input and `--duration` for ever

- **Found by:** the tester of the call fixes (a model).
- **Symptom:** The only member's recording failed 4 s after each answer, and `call --duration=7` still ran after 45 s.
- **Cause:** Each decline restarts the input and the duration, and each connection of 3 s restarted the 25 s of an empty group.
- **Fix:** In a call with an input or a duration, only an answer (a frame, or a closure other than a decline) restarts the 25 s.
  The call retries until then, and exits with 1 at the next decline. A member that recovers in time still hears the whole input.
- **Test:** `test_group_call_ends_if_every_recording_fails_late`.
