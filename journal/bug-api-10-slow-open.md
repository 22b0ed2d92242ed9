# api-10: a recording lacked its start on a slow disk

Found by the API tester (a model). It lost as much as opening the file took.

**Cause.** The recording's clock started after the open, and frames expired until the media was open.

**Fix.** The clock starts at the connection, and frames wait for the media.

**Test.** `test_recording_keeps_the_audio_from_before_its_file_opened`.

**Cost.** None.
