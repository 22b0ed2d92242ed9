# api7-3: a queued file that failed while `up` stopped was never reported

- **Found by:** The tester of the commands and libraries (a model).
- **Symptom:** After SIGTERM, files were neither delivered, reported nor queued.
- **Cause:** Transfers kept running after `up` had printed its last event, and a failure deletes the record.
- **Fix:** `up` defers further failures of outgoing files to the next start, and then prints the pending ones.
  `Endpoint::close` defers them too.
- **Remains:** A failure is not stored until its event is taken, so a kill, or a `close` with untaken events, drops the event.
- **Test:** `tests/known_issues/test_files_failure_at_shutdown.py`.
- **Replaced in 0.4.0** by stored failure events ([transfer-database.md](transfer-database.md)). The tests are now in `tests/transfer/test_stored_events.py`.
