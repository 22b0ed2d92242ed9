# store9-2: A receiver reported a cancellation that it had not stored

- **Found by:** An independent test of the transfer store.
- **Symptom:** `cancel` printed "Cancelled" for 30 files that waited for a card, on a full or unwritable state disk. After a restart,
  24 to 30 of them arrived.
- **Cause:** A failed save was ignored if the transfer had no record yet, and such a save could not use the reserve.
- **Fix:** A cancellation or an expiry at the receiver counts only once it is stored, and is repeated until then. A cancellation may
  use the reserve. A sender's abort still needs no record, because that sender offers no more.
- **Cost:** Cancellations can consume the reserve. An expiry that cannot be stored does not fail `sync_transfers`, so that no peer can
  cause that failure.
- **Test:** `CancellationOfAWaitingFileIsReportedOnlyOnceItIsStored` in `tests/transfer/receive_directory_test.cc`.
