# core7-2: `cancelled_by_peer` before it is stored

- **Found by:** the core tester (a model).
- **Symptom:** Neither end could write its records. The receiver reported `cancelled_by_peer`, and delivered the
  transfer after both ends had restarted.
- **Cause:** Only the event of a local cancellation waited for the save.
- **Fix:** The events of both kinds of cancellation wait for it. The partial file is still deleted at once, because
  that can make room for the record. If both ends restart first, they report `receiver_data_lost` and start from 0.
- **Test:** `CancellationTest.ReceiverReportsAnAbortOnlyOnceItIsStored`.
- **Cost:** A receiver that cannot write reports `cancelled_by_peer` only after its disk has recovered.
