# api5-5: one media error made `up` leave a group call for good

- **Found by:** a tester of the commands (a model).
- **Symptom:** If the speaker or `--record-dir` was unusable when the invitation came, not even the next `up` joined.
- **Cause:** The error closed the call as a hang-up does, which stores a departure.
- **Fix:** It disconnects instead, so the owner invites the device again.
- **Test:** `test_up_joins_a_group_after_a_media_error`.
- **Cost:** While the error lasts, `up` joins without audio for 5 s at a time, with a warning.
