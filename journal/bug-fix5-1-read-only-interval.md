# fix5-1: no start resumed the queue after a read-only interval

- **Found by:** a tester of recent fixes (a model).
- **Symptom:** Files that met a read-only state directory stayed suspended if it became writable before the sender stopped.
- **Cause:** The fix of api3-3 set the phase "suspended", and relied on that phase never being stored. Its test killed the sender before the repair.
- **Fix:** That failure keeps the phase "transferring". Its message names the state directory instead of the source.
- **Test:** `SenderStorageTest.StartResumesAFileAfterAReadOnlyInterval`.
