# fix10-6: a late decline made `call --output` discard audio

- **Found by:** a tester of the transfer and call fixes (a model).
- **Symptom:** A member spoke and then declined, and the recording had only silence.
- **Cause:** The fix of api5-1 assumed that a member that declines has sent nothing, and reopened the output.
- **Fix:** A received frame counts as an answer.
- **Test:** `test_output_keeps_the_audio_before_a_decline`.
