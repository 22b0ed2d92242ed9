# files-32: a file uses 2% of an idle link for 10 s after an address change

- **Found by:** the transfers tester (a model).
- **Cause:** A move's headroom also cuts the growth of a new path's startup to 30%.
- **Attempt:** Exempting the startup passes the test, but a sender cannot tell its own move from a crew's. In `peak_elastic
  --scale 0.0125` over 16 seeds, `slow_resume` violations of calls rose from 139 to 404. That is worse than a slow file, so it was undone.
  Ending the restraint 3 s after the move passes the test too, but raised them from 134 to 268 over 24 seeds, and was undone.
- **Test:** `tests/known_issues/test_files_slow_start_after_address_change.py`.
- **On the second call core:** the test passes; see [file-controller.md](file-controller.md).
