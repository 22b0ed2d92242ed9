# core-11: stream announced twice

- **Found by:** the core tester (a model).
- **Symptom:** A stream whose first write failed left a second, unfinished stream at the receiver.
- **Cause:** The sender deleted a stream without stored bytes, so opening it again made a new id.
- **Fix:** It is suspended instead.
- **Test:** `StreamStorageTest.KeepsItsIdAfterAFailedFirstWrite`.
- **Cost:** None.
