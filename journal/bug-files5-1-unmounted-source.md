# files5-1: a queued file on an unmounted file system was never sent

- **Found by:** a review of the transfers (a model).
- **Symptom:** If `up` started before an SD card was mounted, its queued files failed with `source_unreadable`, and no later start
  resumed them. A resubmission for a replaced phone ended with the completion of the old phone's copy.
- **Cause:** `ENOENT` was taken for a deletion, and the suspension was stored for good.
- **Fix:** No error proves a deletion. The failure is still reported, but `ResumptionMonitor` checks such files every 3 s, and
  resumes each once the queued version is readable. It does so for an unwritable record too. A queued resubmission asks the receiver before it needs its source.
- **Test:** `test_up_sends_a_queued_file_once_its_source_is_mounted`, `SenderStorageTest.QueuedFileResumesWhenItsSourceReturns`,
  `SubmissionForAReplacedDeviceSurvivesALateMount`, `OnlyTheQueuedVersionOfASourceResumes`, `SourceWithADamagedBlockIsRetriedOnce`.
- **Cost:** A completion can follow that failure without a new submission. Up to 256 sources are opened every 3 s.
