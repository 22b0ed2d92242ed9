# files9-2: a transfer that is cancelled just before `close` gets no event

- **Found by:** A review of the transfers (a model).
- **Symptom:** The cancellation takes effect and reaches the receiver, but neither that run nor the next reports it.
- **Cause:** The event awaits the receiver's answer, and only completion events are stored.
- **Fix:** None was tried. A failure event at the next start would mislead a program that sends the same file again.
- **Test:** `SenderStorageTest.CancellationJustBeforeACloseTakesEffect`, whose last check is expected to fail.
- **Fixed in 0.4.0:** Failure events are stored, and a submission withdraws one from an earlier run ([transfer-database.md](transfer-database.md)). That check passes.
