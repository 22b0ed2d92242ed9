# fix25-2: a large file that was submitted frequently got no completion

- **Found by:** A tester of the transfer fixes (a model).
- **Symptom:** After the delivery, the sender read the file hundreds of times without a result.
- **Cause:** Each submission started another comparison, and all of them shared one task queue.
- **Fix:** A transfer runs one comparison at a time; see fix25-1.
- **Test:** `SourceComparisonTest.FrequentSubmissionsReadTheSourceAtMostTwice`.
