# api3-4: submitting a delivered file whose source is gone fails

- **Found by:** a tester of the libraries (a model).
- **Symptom:** A program that submits before it takes the repeated completion gets `source_unreadable`.
- **Cause:** A submission withdraws that completion (api2-1), and its source cannot be compared.
- **Fix:** None, by intent. The source may have been edited before it became unreadable, so a completion could be false.
  The record stays, and a start without that submission repeats the completion.
