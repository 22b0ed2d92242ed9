# store9-12: A receiver without its card reported a delivered file as cancelled or expired

- **Found by:** An independent test of the transfer store.
- **Symptom:** After a kill between the rename and its commit, and a start without the card, the receiver reported `cancelled` or
  `expired`. The file was on the card.
- **Cause:** A local failure gave up every rename whose result was unknown.
- **Fix:** While the mount is missing, the failure waits and is tried again every 3 s. Any other directory that cannot show the result
  is still given up, but the event has the reason `receiver_io_error` and names the path, and `cancel` does not print "Cancelled".
- **Cost:** Such a record stays until the card returns or the operator creates the identity file.
- **Test:** `UndecidedRenameTest` in `tests/transfer/receive_directory_test.cc`.
