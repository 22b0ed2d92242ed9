# files-27: unreadable record

- **Found by:** the transfers tester (a model).
- **Symptom:** One read error at the start made a stored transfer unknown.
- **Cause:** `load_records` skipped unreadable records silently.
- **Fix:** They are tried again. Meanwhile new submissions fail with an error, and offers of those
  ids are not accepted.
- **Test:** `ReceiverStorageTest.UnreadableRecordLosesNoBytes`,
  `SenderStorageTest.UnreadableRecordCausesNoSecondCopy`.
- **Cost:** A record that stays unreadable blocks new submissions until it is deleted.
