# clifix-1: the fix of clients-11 refused valid MP3 files

Found by the tester of the CLI's fixes (a model). Files that start within a frame or end with padding failed.

**Cause.** libsndfile got no file name, and any long trailer counted as audio.

**Fix.** It gets the name again, and `measure_mp3_duration` adds up the frames.

**Test.** Two rows of `test_input_that_is_decoded_only_in_part_is_a_failure`.

**Cost.** None.
