# filesfix-6: a file that `up` delivered from the queue was never confirmed

- **Found by:** the tester of the transfer fixes (a model).
- **Symptom:** Any time later, `send` of that path printed "Sent" without a new copy, or failed with
  `source_changed` if the file was edited.
- **Cause:** Only a successful `send` confirmed, and this one had timed out or was interrupted.
- **Fix:** The records of `send` confirm themselves when another version is submitted, or after twice the
  expiry. A failure of one of the command's files clears that flag, because its repetition must send
  only the rest. Until then an unchanged file is skipped, since the command may be a repetition that
  follows the transfer, and the output says that no new copy was made.
- **Test:** `test_edited_file_is_sent_after_its_queued_delivery`, `test_send_says_that_it_made_no_new_copy`,
  `SenderStorageTest.QueuedDeliveryConfirmsItselfAfterTwiceTheExpiry`.
- **Cost:** Version 2 of the record's trailer.
