# filesfix-5: first stream at close

- **Found by:** the tester of the transfer fixes (a model).
- **Symptom:** A close discarded the accepted bytes of a device's first stream.
- **Cause:** The append preceded the creation of the record directory.
- **Fix:** The task creates the directory first.
- **Test:** `FirstStreamTest.ShutdownStoresItsBytesWithoutARecordDirectory`.
- **Cost:** None.
