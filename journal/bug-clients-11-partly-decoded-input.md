# clients-11: `--input` ended early with exit status 0

Found by the clients tester (a model). An MP3 without a length, joined MP3 files and chained Ogg files played only in
part.

**Cause.** libsndfile stops at its estimate of the length, or after the first stream.

**Fix.** At that point the source checks for unread audio, and fails with an error that names the remedy. It adds up the frames of an MP3 file, and allows 300 ms for
padding. A first version judged by the file offset, and refused valid files (clifix-1).

**Test.** `test_input_that_is_decoded_only_in_part_is_a_failure`.

**Cost.** None.
