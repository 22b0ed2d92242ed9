# `call --input` played only the first of two joined FLAC files

- **Found by:** the second API tester (a model).
- **Symptom:** The command exited with 0 after half of the audio. Other joined FLAC, WAV and AIFF files gave an error that named no cause.
- **Cause:** The check for undecoded audio covered only MP3 and Ogg.
- **Fix:** A file with a second FLAC stream or top-level chunk is refused, with the cause, before the call.
- **Test:** `test_input_that_is_decoded_only_in_part_is_a_failure`.
- **Cost:** A FLAC file is read once when it is opened.
