# fix22-4: 32 streams that keep writing block every other transfer to their peer

- **Found by:** A tester of the transfer fixes (a model).
- **Symptom:** No file starts beside 32 streams that each write at least every 4 s, or beside 32 that the receiver defers.
- **Cause:** Only an accepted stream that has been idle for 4 s gives up its slot.
- **Fix:** Open, and not tried: busy streams would have to share slots in turns, and each resumption hashes the whole prefix.
- **Test:** `tests/known_issues/test_files_beside_busy_streams.py`, expected to fail.
