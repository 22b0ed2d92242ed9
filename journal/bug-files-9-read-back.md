# files-9: read back

- **Found by:** the transfers tester (a model).
- **Symptom:** A file that the disk had damaged was delivered as verified.
- **Cause:** The read-back came from the page cache.
- **Fix:** `File::drop_cache` precedes the read-back and the check of a resumed prefix.
- **Test:** `ReceiverStorageTest.ReadsTheFileBackFromTheDisk`.
- **Cost:** Each received file is read from the disk once.
