# store9-6: Incoming files consumed the whole reserve

- **Found by:** An independent test of the transfer store.
- **Symptom:** About 8,000 files for a card started on a full state disk, after which the device could not send.
- **Cause:** Their updates released parts of the reserve, and further incoming transfers then started in the freed space.
- **Fix:** An incoming transfer starts only if the reserve is complete or can be refilled.
- **Cost:** Eight `stat` calls for each commit that starts an incoming transfer. A device without 2 MiB for its reserve receives
  nothing.
- **Test:** `NoIncomingTransferStartsInTheFreedSpaceOfTheReserve` in `tests/transfer/database_repair_test.cc`.
