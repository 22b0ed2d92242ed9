# api7-2: a `send` never learned of its delivery if a second one submitted an edited version

- **Found by:** The tester of the commands and libraries (a model).
- **Symptom:** The first `send` waited forever although its file had arrived.
- **Cause:** The completion event awaited the record's save. The second submission ended the transfer during that save.
- **Fix:** A queued transfer that ends raises its pending completion event.
- **Test:** `SenderStorageTest.DeliveryThatIsSupersededDuringItsSaveStillCompletes`.
