# fix15-2: `doctor` only asked to upgrade an upgraded phone

- **Found by:** The tester of the transfer and operator fixes (a model).
- **Symptom:** The peer had been upgraded and switched off since the last handshake.
- **Cause:** The remedy took that handshake's error for the present state, which an offline peer cannot show.
- **Fix:** The remedy names it as the last handshake's error, and adds the step for a stopped phone.
- **Test:** `DiagnosisTest.NamesVersionMismatchOnlyForItsPeer`.
