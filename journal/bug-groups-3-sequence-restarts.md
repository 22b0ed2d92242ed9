# A speaker's sequence numbers restarted at 0

- **Found by:** The groups tester (a model).
- **Symptom:** After a member was removed and added again, its frames repeated earlier numbers.
- **Cause:** The limit of delivered numbers was deleted with the member.
- **Fix:** The session keeps the limit of each erased member that has spoken.
- **Test:** `GroupOutageTest.SequenceKeepsRisingWhenTheSpeakerIsAddedAgain`.
- **Cost:** None measured.
