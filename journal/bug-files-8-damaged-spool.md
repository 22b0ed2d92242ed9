# files-8: damaged spool

- **Found by:** the transfers tester (a model).
- **Symptom:** The application read damaged stream bytes, with `is_end`.
- **Cause:** Reads were never compared with the record's hash.
- **Fix:** `SpoolReader` verifies each read. An open stream is received again; a complete one
  reports the failure.
- **Test:** `StreamStorageTest.DamagedBytesOfAnOpenStreamAreReceivedAgain`,
  `DamagedBytesOfACompleteStreamAreReported`.
- **Cost:** Stream bytes are read and hashed twice, in blocks of 64 KiB.
