# fix19-3: a declined call replaced `--output` beside the peer's own call

- **Found by:** the tester of the call fixes (a model).
- **Symptom:** `call` exited with 1 and replaced the file.
- **Cause:** The merged call's frames and closure counted as an answer.
- **Fix:** A recording stays in memory until the command's own call delivers a frame, ends without a decline, or has been
  connected for 3 s. If that call fails first, the command ends and returns merged calls to `up`. A merged call is still
  recorded to a new or empty file.
- **Test:** `test_declined_call_beside_a_two_party_call_keeps_the_output`.
- **Cost:** A kill in those 3 s loses the merged call's sound.
