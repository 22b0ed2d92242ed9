# files6-1: a full `--record-dir` collected empty files

- **Found by:** a tester (a model).
- **Symptom:** One for each call, and one every 5 s during a group call.
- **Cause:** The reserved file was removed only if the recording had not started.
- **Fix:** It is also removed if it is still empty at the end.
- **Test:** `test_full_record_directory_keeps_no_empty_recording`.
