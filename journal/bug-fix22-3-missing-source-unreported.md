# fix22-3: a deleted source was never reported if `up` stopped during its check

- **Found by:** A tester of the transfer fixes (a model).
- **Symptom:** After SIGTERM, some queued files were `suspended` without any `transfer_failed`.
- **Cause:** The event awaits the receiver's abort confirmation. If that arrived after `up` had printed its last event,
  the suspension was stored although failures were deferred.
- **Fix:** Deferring failures also covers that event, so the record stays queued and the next start reports it.
- **Test:** `SenderStorageTest.MissingSourceFoundBeforeACloseIsReportedAtTheNextStart`.
