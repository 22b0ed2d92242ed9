# api3-4: a delivered file whose source is gone never completed

- **Found by:** a tester of the libraries (a model).
- **Symptom:** A program that submits before it takes the repeated completion got only `source_unreadable`, in every run.
- **Cause:** A submission withdraws that completion (api2-1), and its source cannot be compared.
- **Fix:** The submission still fails, but if the source does not exist, the completion follows. It does not for a source that
  exists and is unreadable, because the program might then delete a newer version.
- **Test:** `SenderStorageTest.CompletionRepeatsAfterTheSubmissionOfADeletedSource`.
- **Cost:** None.
