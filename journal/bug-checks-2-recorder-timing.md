# The promise check's recorder caused and misdated losses

- **Found by:** the fixer of the promise check (a model), in three runs of `--duration 150 --seed 941` on a busy machine.
- **Symptom:** 21 violations, 18 of them in one interval of 3 s of the group call. With the first cause fixed, 25 violations of
  `p2.needless_loss`, most of them 1 to 2 s after the record of a server's kill or pause.
- **Cause:** The recorder read the applications' pipes up to 5 s late, so they blocked and their frames expired. Each signal first
  searched `/proc` for its process, so pauses began up to 1.9 s after their record, which also lengthened the excused outages.
- **Fix:** Applications write to a file and time their own events. `Process` keeps the result of the search.
- **Test:** `tests/lab/test_promise_applications.py`; both tests fail without the fix.
- **Remaining:** The third run had five violations of `p2.needless_loss`, whose causes in the product are not traced:

| Time | Stream | Lost frames | Time since the last fault began |
|---|---|---|---|
| 8.8 s | member3 to member1 | 1 | 0.74 s, the receiver's Wi-Fi, with a server |
| 10.6 s | member1 to member0 | 1 | 2.6 s, the Wi-Fi of both, with a server |
| 17.2 s | member1 to member2 | 3 | 0.54 s, a server's pause |
| 27.5 s | member2 to member0 | 1 | 0.65 s, the sender's Wi-Fi |
| 129.0 s | phone0 to phone2 | 2 | 0.35 s, a UDP block on the sender's Wi-Fi; a wait for a CPU of just under 30 ms |
