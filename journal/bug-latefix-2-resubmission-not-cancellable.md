# latefix-2: resubmission not cancellable

- **Found by:** the tester of the late fixes (a model).
- **Symptom:** `cancel --peer` exited with 0 and left a file queued for a replacement phone.
- **Cause:** A completed record that was submitted again still had the state `completed`.
- **Fix:** It is `waiting` or `suspended` until the receiver answers. A cancellation durably ends
  the submission and keeps the record of the earlier delivery.
- **Test:** `SenderStorageTest.SubmissionForAReplacedDeviceCanBeCancelled`.
- **Cost:** None.
