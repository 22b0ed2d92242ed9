# clients-11: `--input` ended early with exit status 0

Found by the clients tester (a model). An MP3 without a length, joined MP3 files and chained Ogg files played only in
part.

**Cause.** libsndfile stops at its estimate of the length, or after the first stream.

**Fix.** At that point the source checks for unread audio, and fails with an error that names the remedy. Up to 3 KiB at
the end of an MP3 file count as padding and tags.

**Test.** `test_input_that_is_decoded_only_in_part_is_a_failure`.

**Cost.** None.
