# files-22: requeued file

- **Found by:** the transfers tester (a model).
- **Symptom:** A queued file that was edited and sent again was never delivered.
- **Cause:** A submission joined a waiting transfer without inspecting the source.
- **Fix:** Each submission inspects it. A version that was never offered is replaced; otherwise
  `source_changed` is raised at once.
- **Test:** `SenderStorageTest.SubmissionReplacesAVersionThatWasNeverOffered`,
  `SubmissionOfAWaitingTransferDetectsAChangedSource`.
- **Cost:** A repeated submission rewrites its record.
