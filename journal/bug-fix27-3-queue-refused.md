# fix27-3: a short `up` without a receive directory emptied the sender's queue

- **Found by:** A tester of the transfer fixes (a model).
- **Symptom:** Every queued file behind 32 unfinished ones failed with `refused`.
- **Cause:** The extra slots of fix22-1's fix offered them.
- **Fix:** That fix is undone. A new file that gets a slot is refused, as documented.
- **Test:** `DeferredFilesTest.KeepLaterFilesQueuedUntilTheMount`.
