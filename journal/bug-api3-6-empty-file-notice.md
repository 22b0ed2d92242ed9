# api3-6: `send` skipped a delivered empty file without saying so

- **Found by:** a tester of the libraries (a model).
- **Symptom:** It printed "Sent" without the notice that it made no new copy.
- **Cause:** It inferred the earlier delivery from an offset above 0.
- **Fix:** `TransferStartedEvent::is_delivered` states it.
- **Test:** `test_send_says_that_it_made_no_new_copy_of_an_empty_file`.
- **Cost:** None.
