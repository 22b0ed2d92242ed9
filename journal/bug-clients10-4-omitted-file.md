# clients10-4: A `send` that failed only for a symbolic link later made second copies

- **Found by:** An independent test of the commands.
- **Symptom:** Repeated after twice the expiry, the command sent its delivered files again.
- **Cause:** The Endpoint keeps the deliveries of a `send` that has seen a failure. It knew only failed transfers, and an omitted file is never submitted.
- **Fix:** The request `send_file` has the optional field `has_omissions`, which counts as a failure.
- **Cost:** None. An Endpoint of an earlier release ignores the field.
- **Test:** `tests/known_issues/test_send_with_omission_repeats_files.py`.
