# core2-4: a completion that could not be stored became `source_unreadable`

- **Found by:** a tester of the core (a model).
- **Symptom:** After a disk error and a restart, a delivered file whose source had been deleted failed.
- **Cause:** The record was still unfinished, and the sender gave up without asking the receiver.
- **Fix:** A transfer that resumes by itself and cannot open its source first waits for the answer to its
  abort, which says whether the file was delivered.
- **Test:** `SenderStorageTest.UnstoredCompletionRepeatsAlthoughTheSourceIsDeleted`.
- **Cost:** With an offline receiver, that failure is reported after 3 s.
