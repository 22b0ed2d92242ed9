# core5-7: failed deletions were not repeated, and a replaced source went unnoticed

- **Found by:** the tester of the core (a model).
- **Symptom:** A partial file or a spool stayed after a read-only interval. `send` succeeded with the former version of a source that a rename had replaced.
- **Cause:** The results of the deletions were ignored. `SourceReader` inspected only its descriptor.
- **Fix:** Both ends repeat a deletion every 3 s, the receiver also at each start, and keep the record until it succeeds. Each read also inspects the path.
- **Test:** `RecordLifecycleTest.*Deletion*` and `SourceThatARenameReplacesFailsTheTransfer`.
