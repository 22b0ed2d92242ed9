# limit-16: A device that had lost its records made second copies

- **Found by:** A review of the documented limits.
- **Symptom:** After the receiver's state directory was lost or restored, a repeated offer of a delivered file made `map (1)` beside `map`.
- **Cause:** Only the state directory connected a received file with its transfer.
- **Fix:** The file carries its transfer's id and hash in an extended attribute. An offer looks for it under the names that a delivery would
  skip, reads that file, and completes if the hash matches.
- **Rejected:** Equal name and content as the evidence, because that suppresses a deliberate second copy. Trusting the attribute without the read, because a damaged
  restore can keep it. A hidden file for each delivery, because it doubles the entries of the directory and nothing would delete it after the loss.
- **Cost:** 24 bytes in each received file's attributes. One `fsetxattr` for each file, and one `stat` for each offer and each name that is taken.
- **Test:** `PosixStorageTest.RecognizesItsDeliveryAfterTheLossOfTheRecords`, `TakesNoOtherTransferOrContentForItsDelivery`, and
  `tests/known_issues/test_lost_transfer_records.py`, which has expected failures for the first two rows below.

## What remains

| Case | Why |
|---|---|
| The sender has lost its records | Its disk then equals that of a sender whose delivery was confirmed, and a `send` must make a new copy there. The receiver sees the same in both cases, because a confirmation sends no message. |
| The receiver has lost its records, and the file was moved, edited or cannot have attributes | Without the file or the attribute, the receiver equals a replacement phone, which must get the file. An edited file cannot be told from a damaged one. The event has the same id, so an application can recognize it. |
| An unfinished file starts from 0 | Not built. The partial file could be adopted, but without the record's hash, damage in it would be reported as `source_changed`. The restart costs only time, and is reported. |
| A sender cancels a file whose delivery the receiver has forgotten | It gets `cancelled`. An abort has no name, so the receiver cannot look for the file. |
