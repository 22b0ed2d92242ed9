# filesfix-2: resubmission not stored

- **Found by:** the tester of the transfer fixes (a model).
- **Symptom:** Files queued for an offline replacement phone never arrived, and were reported as
  sent.
- **Cause:** The submission of a completed record was not stored.
- **Fix:** A flag in the trailer stores it, and the next start resumes it.
- **Test:** `SenderStorageTest.SubmissionForAReplacedDeviceSurvivesARestart`.
- **Cost:** After such a submission, the completion event repeats only once the receiver has
  answered.
