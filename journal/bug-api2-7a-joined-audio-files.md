# `call --input` played only the first of two joined FLAC, WAV or AIFF files

- **Found by:** the second API tester (a model).
- **Symptom:** The command exited with 0 after half of the audio.
- **Cause:** The check for undecoded audio covered only MP3 and Ogg.
- **Fix:** It also finds a second FLAC stream or top-level chunk, and the command fails with the cause.
- **Test:** `test_input_that_is_decoded_only_in_part_is_a_failure`.
- **Cost:** A FLAC file is read once more at its end.
