# operator-20: stream hash after rollback

- **Found by:** the operator tester (a model).
- **Symptom:** An upgrade after a rollback deleted a stream's stored bytes.
- **Cause:** Release 0.1.0 kept the record's outdated hash while it appended, and `source_changed`
  deleted the spool.
- **Fix:** The hash is in a trailer whose checksum a write by 0.1.0 invalidates. `source_changed`
  keeps the spool until it expires.
- **Test:** `StreamStorageTest.ContinuesAfterRelease010HasAppended`.
- **Cost:** After such a rollback, the bytes stored before it are not checked for damage.
