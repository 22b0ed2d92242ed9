# clients9-3: a member stayed ignored after it restarted with Opus

- **Found by:** an independent test of the clients and connectors.
- **Symptom:** The session took 149 frames of the member in 3 s and played none.
- **Cause:** A foreign format was final, and the session saw no disconnection.
- **Fix:** A disconnection resets the member's check. Without one, 16 Opus packets in a row end a foreign format, also in the command.
- **Cost:** A member that changes its format without reconnecting loses 300 ms.
- **Test:** `CallAudioTest.PlaysAMemberAtOnceThatReturnsWithOpus`, `FrameFormatTest.PlaysASpeakerThatChangesToOpus`.
