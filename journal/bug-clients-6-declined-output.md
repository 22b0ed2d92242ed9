# clients-6: a declined call destroyed `--output`

Found by the clients tester (a model). In a third of the attempts, the existing file was cut to 20 ms of silence. The
API tester also found a truncated recording with exit status 0 on a full disk (api-6), and one that lacked its start on
a slow disk (api-10).

**Cause.** The callee's refusal can follow the connection, at which the file was opened. Write errors at the close were lost, even to `sf_close`, and the recording's clock started after the file had opened.

**Fix.** The file is opened at the first sound, after 10 s of silence, or at the end of a call that was not declined. An
error at the close fails the command. The recording starts at the connection, and frames wait for the media. A WAV file
stops with an error at 4 GiB, and a call that records nothing leaves no empty file.

**Test.** `test_declined_call_keeps_an_existing_output`, `test_recording_that_cannot_be_completed_is_a_failure`.
The slow disk and the 4 GiB limit have no test in this
repository.

**Cost.** A command that is killed during its first 10 s of silence leaves no recording.
