# files9-2: a transfer that is cancelled just before `close` gets no event (open)

- **Found by:** A review of the transfers (a model).
- **Symptom:** The cancellation takes effect and reaches the receiver, but neither that run nor the next reports it.
- **Cause:** The event awaits the receiver's answer, and only completion events are stored.
- **Fix:** None was tried. A failure event at the next start would mislead a program that sends the same file again.
- **Test:** `SenderStorageTest.CancellationJustBeforeACloseTakesEffect`, whose last check is expected to fail.
