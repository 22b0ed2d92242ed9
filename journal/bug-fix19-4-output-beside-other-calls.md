# fix19-4: a second command's `--output` omitted the first second of a message

- **Found by:** the tester of the call fixes (a model).
- **Symptom:** A message of 2 s was recorded as 1 s, and the command exited with 0.
- **Cause:** Frames of other calls were discarded for as long as a decline could follow.
- **Fix:** They are mixed at once into the deferred recording of fix19-3.
- **Test:** `test_second_command_records_the_whole_message`.
