# files-12: unreadable source

- **Found by:** the transfers tester (a model).
- **Symptom:** A briefly unreadable source caused a second copy.
- **Cause:** Any failure deleted a completed record, and so did `source_unreadable` for one without
  acknowledged bytes.
- **Fix:** A completed record survives every failure but `source_changed`; a queued one is
  suspended.
- **Test:** `SenderStorageTest.UnreadableSourceCausesNoSecondCopy`.
- **Cost:** A queued file whose source is gone stays listed until it is cancelled or expires.
