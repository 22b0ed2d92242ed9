# clifix-4: a `send` made no new copy after an overlapping one was killed

- **Found by:** the tester of the CLI's fixes (a model).
- **Symptom:** `send` printed "Sent" and made no copy, although the same command had succeeded before.
- **Cause:** A successful command's confirmation waited, in memory, for each overlapping command. A kill of
  that command or of `up` lost it. `send` also ignored a confirmation that could not be stored.
- **Fix:** One rule replaces the special cases: a `send` that succeeds durably confirms its files before
  it exits, whoever else has submitted them. Otherwise it exits with 1.
- **Test:** `test_send_makes_new_copies_after_an_overlapping_one_is_killed`.
- **Cost:** Repeating the killed command sends a second copy of the files that it shared with the
  successful one, as it already did if it was killed first.
