# The promise check's recorder caused and misdated losses

- **Found by:** the fixer of the promise check (a model), in three runs of `--duration 150 --seed 941` on a busy machine.
- **Symptom:** 21 violations, 18 of them in one interval of 3 s of the group call. With the first cause fixed, 25 violations of
  `p2.needless_loss`, most of them 1 to 2 s after the record of a server's kill or pause.
- **Cause:** The recorder read the applications' pipes up to 5 s late, so they blocked and their frames expired. Each signal first
  searched `/proc` for its process, so pauses began up to 1.9 s after their record, which also lengthened the excused outages.
- **Fix:** Applications write to a file and time their own events. `Process` keeps the result of the search.
- **Test:** `tests/lab/test_promise_applications.py`; both tests fail without the fix.
- **Remaining:** The third run had five violations; see [checks-3](bug-checks-3-needless-loss.md).
