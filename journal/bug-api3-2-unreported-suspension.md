# api3-2: a queued file with a missing source stopped without an event

- **Found by:** a tester of the libraries (a model).
- **Symptom:** If the Endpoint closed within 3 s while the receiver was offline, no run reported the failure.
- **Cause:** The suspension was stored while its event still waited for the receiver.
- **Fix:** It is stored after the event.
- **Test:** `SenderStorageTest.MissingSourceIsReportedAfterAShortRun`.
- **Cost:** None.
