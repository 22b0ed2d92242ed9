# api-6: a truncated recording had exit status 0

Found by the API tester (a model). The disk filled during the last second of an `.opus` recording.

**Cause.** libsndfile ignores write errors at the close, and the final event was chosen before it.

**Fix.** The encoder writes through `OutputFile`, which keeps the first error, and the final event follows the close.

**Test.** `test_recording_that_cannot_be_completed_is_a_failure`.

**Cost.** One `fdatasync` per recording.
